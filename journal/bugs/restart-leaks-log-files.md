# A restart after a surge stranded log files

Rank 2. Breaks P67. Fixed.

**How it showed.** Each restart after a large checkpoint left up to 400 MB of log files that nothing ever deleted.

**Cause.** raft-engine kept its oldest dead files for reuse and deleted later ones. At a start it passes over all files before such a gap.

**Fix.** Files are not used again, so they go in order. Those before a gap are deleted [once every replica is whole](missing-file-deletes-others.md), which frees what the release before has left.

**Test.** `dead_log_files_before_a_gap_are_deleted_once_the_replicas_are_whole`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** That of [new log files](slow-read-discards-log.md).
