# After a restart, a fence lasts until nobody uses the old mount

Rank 4 (model-labelled). Breaks P44. Given up. It is a cost of [the fence by user](../fence-by-user.md), which lists the options.

**How it shows.** A daemon dies while a user holds a lock, and the node mounts again. That user closes the lock's file, but another program still has a descriptor or its working directory on the dead mount. The user's changes, and root's, still give `EIO`.

**Cause.** A dead mount reports no `close`. The kernel shows only whether anything still uses it. If a container has a copy of the dead mount, only descriptors and mappings count.

**Way round.** The new daemon's log names the processes that use the old mount, and the folder of records. End the processes, or remove the folder if no holder of a lock is among them.

**Test.** `a_script_whose_flock_went_with_its_daemon_changes_nothing_until_it_lets_go` has an expected failure for it.
