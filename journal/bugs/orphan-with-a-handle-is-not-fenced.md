# An orphaned job whose lock is on its own program is not fenced

Rank 2. Breaks P45. Open. Found by an independent tester of the clients' fixes (a model).

**How it showed.** After `flock ./job sh -c './job &'` and an eviction, the job overwrote its successor's counter, in 2 of 2 runs.

**Cause,** by reading. The fence compares a process's descriptors with the sound handles that it has opened. The handle of `execve` has no descriptor, and counts all the same.

**Fix.** None yet. Leave that handle out of the count.

**Test.** None.
