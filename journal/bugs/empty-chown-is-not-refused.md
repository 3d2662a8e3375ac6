# A stranger's `chown(-1, -1)` of a setuid file succeeded

Rank 3. Breaks P24. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** In a comparison with ext4, which gives `EPERM`, as the call would clear the bit. Here it succeeded and changed nothing.

**Cause.** `fuse_setattr` takes the change of mode out of the call before the kernel checks it, and sends a `SETATTR` with nothing in it. `file_remove_privs` sends the same before a stranger's write, which must succeed.

**Fix.** The two requests are equal, so the daemon reads the thread's kernel stack. If that shows a `chown`, the daemon refuses it. Root without `CAP_FOWNER` is a stranger too: it could clear the bits of any file so.
At first the daemon went by the call's number, which missed 32-bit programs. A daemon that cannot read stacks [refuses a writable mount](../self-test.md).

A caller outside the daemon's namespace of process ids has no stack to show, and release 0.4 let its call succeed. A reader of the journal (a model) listed that. But any write takes a descriptor. So a user's request is now also refused if the node does not have the file open for writing.
While it has, an outsider's call still succeeds, and changes nothing.

By the kernel's source a cure for those is possible, and it is not built. Without the two `FUSE_HANDLE_KILLPRIV` flags, `fuse_setattr` puts the change of mode back, so the kernel refuses a stranger's `chown` itself, and forces only the change before a write.
The daemon would then have to accept that change of mode from a stranger. A setgid bit without group execute would be left out. The kernel would also send a whole mode before an `fallocate`, which could undo another node's `chmod`.

**Test.** `a_strangers_empty_chown_of_a_setuid_file_is_refused`, `root_without_capabilities_cannot_clear_anothers_setuid_bit_by_an_empty_chown`.
`a_strangers_empty_chown_is_refused_in_a_32_bit_program_too`. `a_strangers_empty_chown_is_refused_outside_the_daemons_container_too` failed without the second rule.
Expected to fail: `an_outsiders_empty_chown_is_refused_though_the_node_has_the_file_open_for_writing`.

**Cost.** Two looks into `/proc`, only when a stranger changes a setuid or setgid file.
