# Limited writes took their user's memory

Rank 3. Broke C3. Fixed. Found by an independent tester of jobs, limits and killed programs (a model).

**How it showed.** 300 ranks of a limited job waited in writes of 1 MiB. A write of the same user's other job on that node then gave `ETIMEDOUT` after 120 s. With 100 ranks it did not wait.

**Cause.** The daemon copies a write's bytes as it reads the request, into the 256 MiB that one user may hold. A delayed write kept that memory while it waited.

**Fix.** A write whose job is in debt waits in the daemon's overflow file, and takes memory only once it may go on.

**Test.** `writes_that_wait_for_their_limit_leave_their_users_memory_to_other_jobs`.

**Cost.** The first request of each delayed write passes through a file in `/var/tmp`.
