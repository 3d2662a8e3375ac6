# A descriptor kept an old ACL, and refuses the new owner's `fchmod`

Rank 3. Breaks P24, P51. Partly fixed.

**How it showed.** After another mount had changed a file's ACL and owner, `fgetxattr` showed the old list, and the new owner's
`fchmod` and `futimens` gave `EPERM`.

**Cause.** The kernel answers all three from its own copy, and makes no request.

**Fix.** The daemon has the kernel forget an inode's ACLs just before it tells one, so none is ever kept. The refusal is left. The
kernel compares the caller with the owner that it holds before it asks anything, on every mount where it checks permissions. To
correct that in time, each node would have to hold a lease on every open file for ever, and a `chown` would wait for a paused
node's eviction.

**Test.** `a_descriptor_shows_the_acl_that_another_mount_has_set`. Expected to fail:
`one_whom_another_mount_has_made_the_owner_may_change_the_mode_through_a_descriptor`.

**Cost.** One more system call of the daemon's for each ACL that the kernel asks for, as it does in each check of somebody who is
not the owner.
