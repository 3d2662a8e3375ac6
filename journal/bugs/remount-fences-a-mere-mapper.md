# After a remount, a process that only maps a locked file is fenced

Rank 4. Breaks P44. Gone in 0.6. Found by an independent tester of the clients' fixes (a model).

**Since 0.6,** with [the fence by user](../fence-by-user.md): what a process has mapped no longer matters. The lock's own user is fenced by design, and another is spared, as `a_holder_is_fenced_whose_mapping_kept_a_flock_that_went_with_its_daemon` shows. The rest of this page tells of release 0.5.

**How it showed.** One process held a shared lock, and another user's had a private mapping. After the daemon's restart, the second got `EIO` for an unrelated create.

**Cause,** by reading. [A cure](remount-misses-a-lost-lock.md) takes any mapping of the file for the lost lock.

**Fix.** A lock's record tells its kind and its user. No mapping counts for a process's `fcntl` lock, which ends with a `close`. For a `flock` or an open-file lock, a mapping counts only if it is of the locker's user, or if either is root.

**Left.** Such a mapper is still fenced. `/proc` does not tell its mapping from one that it has inherited with the lock, and to miss a holder loses data.
By reading, a holder escapes that got the descriptor from another user, neither being root, and then mapped and closed it.

**Test.** `a_daemons_restart_fences_no_mapper_who_cannot_have_had_the_lock` failed without the fix, and has an expected failure for the locker's own user.

**Cost,** by counting. A handle's first lock takes one more system call, and a `flock` a read of its caller's status.
