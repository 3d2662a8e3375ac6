# A descriptor kept an old ACL, and refuses the new owner's `fchmod`

Rank 3. Breaks P24, P51. Partly fixed.

**How it showed.** After another mount had changed a file's ACL and owner, `fgetxattr` showed the old list, and the new owner's
`fchmod` and `futimens` gave `EPERM`.

**Cause.** The kernel answers all three from its own copy, and makes no request.

**Fix.** The daemon has the kernel forget an inode's ACLs just before it tells one, so none is ever kept. A file or directory that a user has open and does not own is
watched, as a [working directory](moved-directory-parent.md) is. A `chown` waits until the watchers' kernels have the new owner. The same cures `fchown` and
the setting of an ACL. A sticky bit that has been taken off shows within 5 s.

Left: a descriptor's first second, one that root has opened and handed on, and a node's watches beyond 2,048. To watch from the `open` on would double the
requests of every import from a shared tree, and is not built. A node that does not answer within its lease cannot be helped: `setattr_prepare` compares
the caller with the owner that the kernel holds, before `fuse_do_setattr` asks anything. Only a mount without `default_permissions` skips that (`ATTR_FORCE`),
and there a step to `..` makes no request.

**Test.** `a_descriptor_shows_the_acl_that_another_mount_has_set`, `one_whom_another_mount_has_made_the_owner_may_change_the_mode_through_a_descriptor`.
Expected to fail: `a_new_owner_may_change_the_mode_through_a_descriptor_that_has_just_been_opened`.

**Cost.** One more system call of the daemon's for each ACL that the kernel asks for, as it does in each check of somebody who is
not the owner. One more request for each `chown` to a user, which waits 1.1 s for a silent watcher. A node renews its leases while a user has another's file open.
