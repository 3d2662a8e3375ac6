# A lock holder's `fsync` hid the lost writes of a dead delegate

Rank 1. Breaks P13, P96. Fixed. Found by a developer (a model) by reading, and then shown in the simulator.

**How it showed.** A node had a file's delegation of `flock`s and no lock. It wrote, and died. Another node that had the file open took a lock, and its `fsync` succeeded without those bytes.

**Cause.** [A sync passes over a dead writer](fsync-hides-an-evicted-writer.md) whose lock the caller has taken over. The shard does not know a delegate's locks, and took it to have held them all.

**Fix.** A delegation counts as no lock. A first cure counted only the delegation's own family, which left the bug for a `flock`.

**Test.** `a_range_lock_hides_no_evicted_writer_that_had_a_delegation_of_flocks`, `a_flock_hides_no_evicted_writer_that_had_just_ended_its_own` and `a_flock_that_only_its_dead_holder_knew_of_fails_the_next_holders_first_sync` each failed without its fix.
Against false alarms, `a_job_that_restarts_behind_a_dead_holder_of_its_flock_saves_without_an_error`.
In `a_sync_tells_of_no_evicted_writer_once_the_file_has_been_emptied_or_its_lock_taken_over` the dead holder was a delegate. Now the shard knows of its lock, and the test tries an `fcntl` lock too.

**Cost.** A node dies with a `flock` that no other node had asked for, while it writes that file. The next holder's first `fsync` gives `EIO`, if its descriptor was open before the death. Its own writes are saved.
The same goes for an `fcntl` lock of a mount of 0.4, as an independent tester (a model) showed in 2 of 2 runs. That tester also found the changed takeover test weaker, as it no longer has a delegated lock.

**Since 0.6** that test takes over a delegated lock again, and failed until this was built: a client that asks for the write lock while it holds a delegated `flock` hands the delegation back. So the shard knows the lock of a job that opens a file, locks it and writes.
The cost above is left for a client that had the write lock first, as a file's creator has. To tell the shard then too would add two requests to each file of an HDF5 checkpoint.

| 20 rounds of `flock` and `write` by one client, in the simulator | requests for locks, before | after |
|---|---|---|
| Through one descriptor | 1 | 4 |
| With an open and a close in each | 20 | 60 |
