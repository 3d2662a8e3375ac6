# One NFS client's lost lock fails the changes of a whole gateway

Rank 3. Breaks P7, P44. Open.

**How it showed.** An independent tester of the clients (a model) paused a gateway's mount for 40 s, while one NFS client held a lock. Another client's creates then gave `EIO` for all the 65 s that were tried, in 2 of 2 runs.

**Cause.** A process that has lost a lock may change nothing until it lets the lock go (P45), and NFS-Ganesha is one process.

**Fix.** None was tried yet. To fence only the descriptor would let the lock's holder overwrite what the lock guards.

**Test.** `a_lost_lock_stops_no_other_users_thread_of_a_gateway`, an expected failure.

**Cost.** None.
