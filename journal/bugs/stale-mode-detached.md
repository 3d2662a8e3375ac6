# After `umount -l` a call could be checked by the old mode

Rank 2. Broke P50. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** The page of [the race's first cure](stale-mode-race.md) named it as a limit, and a reader of the journal (a model) listed it. In the new test the first open went by the mode from before a `chmod`.

**Cause.** That cure has the daemon `stat` the inode itself, and the daemon reached its mount only by a mount point. It cannot keep the mount open, which would then never end.

**Fix.** If no mount point is left, the daemon borrows a working directory or a descriptor from a program that still holds the mount.

**Test.** `a_check_goes_by_the_latest_mode_on_a_mount_that_has_been_detached`, which failed without the fix.

**Cost.** On a detached mount, each check after another node's `chmod` or `chown` searches `/proc`.
