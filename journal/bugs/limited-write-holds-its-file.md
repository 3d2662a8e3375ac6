# A limited write holds its file

Rank 3. Breaks C3. Fixed for the file's other writers; calls by name still wait. Found by an independent tester of limits (a model).

**How it showed.** A job with a limit of 1 MiB/s wrote 12 MiB in one call, and its next `write` waited 12 s. On the same node another job's `write`, `fsync`, `chmod` and `unlink` of that file waited as long. Behind the `unlink`, so did a create in the directory. Reads, `stat`, `close`, `flock`, `mmap`, `syncfs` and all calls on other nodes did not wait.

**Cause.** `fuse_direct_write_iter` takes the inode's lock before it sends any request, so the daemon can delay a write only under that lock. `fuse_fsync`, `notify_change`, `vfs_unlink` and `vfs_rename` take the same lock, the last two while they hold the directory's. The daemon hears nothing of a thread that waits for it.

**Fix.** A write is not delayed while a job without a limit has the file open for writing on that node. Its bytes still count, and delay the job's reads, closes and other writes.

**Left.** A `chmod`, `link`, `unlink` or `rename` of the file waits, and so does an `fsync` through a descriptor that only reads. A bound on the delay would let a job with large writes leave its limit. A search of all threads' stacks could find the waiter, and was not built.

**Test.** `a_write_that_waits_for_its_limit_gives_way_to_another_jobs_write_and_sync`, which also shows the `unlink` as an expected failure.

**Cost.** A job that only writes to such a shared file is not slowed before it closes that.
