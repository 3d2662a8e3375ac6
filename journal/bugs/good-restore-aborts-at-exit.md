# A restore that had succeeded could abort as it exited

Rank 3. Fixed in 0.6. Found by tests on a machine with a load of 300.

**How it showed.** Two tests of `objects::backups` and one of Raft's groups ended with `SIGABRT` and "pthread lock: Invalid argument". The restore had done its work, but its exit status told of a failure.

**Cause.** Nobody waits for a disk's threads, and the last to let go of the table closes it. If `exit` had destroyed RocksDB's static mutexes by then, that thread aborted the process.

**Fix.** A process that has opened a table exits without those destructors, and with the status that it was given (`raft::native::exit`, c7c79a9c).

**Test.** `a_process_that_has_opened_a_table_exits_without_the_destructors_that_are_older`. None stages the race itself.

**Cost.** Exit handlers that were registered before the first table was opened do not run, and the C library's buffered output is not flushed.
