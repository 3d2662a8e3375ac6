# One missing file had sound ones deleted

Rank 2. Breaks P13, P69. Fixed.

**How it showed.** With a log file missing, a start deleted all before it, and the replicas went on without those entries. With the table's file `CURRENT` missing, the table opened empty, and nothing was set aside.
Putting the file back cured neither.

**Cause.** A gap in the log's files was taken for [one that release 0.2 leaves](restart-leaks-log-files.md). RocksDB was allowed to create a table wherever it found no `CURRENT`.

**Fix.** A hole in a group's entries is damage, and so is a group that is named only before a gap. The log is then set aside as it is. Files before any other gap stay until every replica is whole, or the disk is full.
A table is created only in a folder with no rows.

**Test.** In `crates/base/raft/tests/groups/reading.rs`: `nothing_is_deleted_for_a_missing_file_so_it_can_be_put_back` and `a_group_that_is_logged_only_before_a_missing_file_is_not_forgotten`.

**Cost.** A server that lacks a live log file fetches its tables again. A missing file that held only the last entries of a group leaves no hole: that disk is merely old.
