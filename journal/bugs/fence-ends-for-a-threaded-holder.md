# A former lock holder whose first thread had ended was not fenced

Rank 1. Breaks P13, P45 and P46. Fixed; wholly in 0.6. Found by an independent tester of the clients (a model).

**Since 0.6,** with [the fence by user](../fence-by-user.md): no search is left to miss a descriptor. The rest of this page tells of release 0.5.

**How it showed.** A program took a `flock`, started a worker, and ended its first thread by `pthread_exit`. Its daemon was killed and started again. The worker then saved a stale counter over its successor's, with no error.

**Cause.** Every 10 s a daemon clears away [the records of lost locks](restarted-mount-forgets-locks.md) whose files nobody uses. It read only `/proc/PID/fd` and `/proc/PID/maps`, which are empty once a process's first thread has ended.

**Fix.** The search goes through all threads, and reads each table of descriptors once. That also finds a thread with a table of its own. The search for a way into a detached mount had the same mistake.

**Test.** `a_holder_whose_first_thread_has_ended_stays_fenced_after_its_daemons_restart` failed without the fix.

**Left,** by reading. The search is not atomic. It misses a descriptor that is under way in a socket, or whose last thread starts another and ends just then.

**Cost.** One `kcmp` for each of the node's threads every 10 s, while such records exist.
