# A stranger's `chown(-1, -1)` of a setuid file succeeds

Rank 3. Breaks P24. Open.

**How it showed.** In a comparison with ext4, which gives `EPERM`, as the call would clear the bit. Here it succeeds and changes nothing.

**Cause.** `fuse_setattr` takes the change of mode out of the call before the kernel checks it, and sends a `SETATTR` with nothing in it. `file_remove_privs` sends the same before a stranger's write, which must succeed.

**Fix.** None has been tried. The two requests are equal, so the daemon would have to read the thread's system call in `/proc`.

**Test.** `a_strangers_empty_chown_of_a_setuid_file_is_refused` is expected to fail.

**Cost.** None.
