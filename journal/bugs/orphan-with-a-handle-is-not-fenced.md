# An orphaned job whose lock is on its own program was not fenced

Rank 2. Breaks P45. Fixed. Found by an independent tester of the clients' fixes (a model).

**How it showed.** After `flock ./job sh -c './job &'` and an eviction, the job overwrote its successor's counter, in 2 of 2 runs.

**Cause.** The fence compared a process's descriptors with the sound handles that it had opened. The handle of `execve` has no descriptor, and counted all the same.

**Fix.** [The count is gone](orphan-slips-through-the-count.md).

**Test.** `a_job_is_fenced_whose_lost_lock_is_on_its_own_program` failed without the fix.
