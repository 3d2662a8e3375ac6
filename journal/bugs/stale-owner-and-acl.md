# A descriptor kept an old ACL, and refuses the new owner's `fchmod`

Rank 3. Breaks P24, P51. Given up.

**How it showed.** After another mount had changed a file's ACL and owner, `fgetxattr` showed the old list, and the new owner's
`fchmod` and `futimens` gave `EPERM`.

**Cause.** The kernel answers all three from its own copy, and makes no request.

**Fix.** The daemon has the kernel forget an inode's ACLs just before it tells one, so none is ever kept. A file or directory that a user has open and does not own is
watched, as a [working directory](moved-directory-parent.md) is. A `chown` waits until the watchers' kernels have the new owner. The same cures `fchown` and
the setting of an ACL. So it does [a sticky bit that has been taken off](sticky-bit-stale.md).

**Given up** are a descriptor's first second, one that root has opened and handed on, and a node's watches beyond 2,048. A watch from each `open` by root or a stranger was built, and taken out.
On a quiet node it let 4 of 4 calls through. But a watch outlasts its file's close by 12 s, so any job of root's uses them up. With 2,240 files open, 4 of 4 calls were refused again, and `getcwd` missed 4 of 4 moves, which it
follows without the change. It also failed `a_first_stat_or_read_in_a_directory_that_was_never_entered_is_one_request`. A higher bound only moves the failure, as a shard's room for locks is bounded too.

A `link` of a descriptor's file goes by the kernel's copy too (`safe_hardlink_source`). In one of about 250,000 random calls a stranger's gave `EPERM`, just after its own write had cleared the setgid bit. That is fixed: a write that has cleared a bit gives the kernel the new mode before it returns. Only such a write pays, with a `stat` of the daemon's own.

A node that does not answer within its lease cannot be helped: `setattr_prepare` compares
the caller with the owner that the kernel holds, before `fuse_do_setattr` asks anything. Only a mount without `default_permissions` skips that (`ATTR_FORCE`),
and there a step to `..` makes no request.

**Test.** `a_stranger_may_link_a_descriptors_file_whose_setgid_bit_its_write_has_cleared`, `a_descriptor_shows_the_acl_that_another_mount_has_set`, `one_whom_another_mount_has_made_the_owner_may_change_the_mode_through_a_descriptor`.
Expected to fail: `a_new_owner_may_change_the_mode_through_a_descriptor_that_has_just_been_opened`.

**Cost.** One more system call of the daemon's for each ACL that the kernel asks for, as it does in each check of somebody who is
not the owner. One more request for each `chown` to a user, which waits 1.1 s for a silent watcher. A node renews its leases while a user has another's file open.
