# Damage that the file system itself reported made a server restart for ever

Rank 2. Breaks P62, P66. Fixed.

**How it showed.** In a test, reads of one file gave `EUCLEAN`, as ext4 and XFS do for their own damaged records. The server restarted without end.

**Cause.** Only `EIO` [counted as damage](bad-sector-restarts-for-ever.md), and in the log only when a read gave it.

**Fix.** `EUCLEAN`, `EBADMSG` and `ENODATA` count too, also in opening a file of the log.

**Test.** `damage_that_the_file_system_reports_ends_in_no_loop_of_restarts`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** None.
