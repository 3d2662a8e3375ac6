# A read could leave no trace for a purge

Rank 2. Breaks P72. Fixed.

**How it showed.** It was found by reading. A job that had a file open for days left the access time of its open, so a purge just
after its close would take the file. And a failover lost the access times of its last second, however old the stored ones were.

**Cause.** Only an open moved the access time, and nobody waited for that to be logged.

**Fix.** A client renews the access time of what it has open to read, once that is a day old. An open that finds it a day old is
answered when the new one is logged, unless the shard's disks are full.

**Test.** `a_file_that_stays_open_for_days_does_not_seem_old_when_it_is_closed`,
`the_first_read_after_a_day_leaves_a_trace_that_outlasts_a_failover`.

**Cost.** The first open of a file after a day waits for a sync of the log. A file that stays open costs one request a day.
