# A checkpoint onto nearly full metadata disks wedged them for good

Rank 1. Breaks P67. Fixed.

**How it showed.** A checkpoint of 700 MB met disks with 560 MiB free. They filled to the last byte, and with every file deleted, creates still failed.

**Cause.** Only free bytes were counted, four times a second. A surge is acknowledged from the log, and owes the table as much again. RocksDB flushes all that it holds or nothing, and takes no deletion before that.
The log's purge made it worse: it copies live entries before it frees any file. A dead member also counted as one with room.

**Fix.** [One rule](../../docs/design/replication.md#full-disks): what the table is owed counts as used, and is measured for each MiB that comes in. While space is short, RocksDB gets only what it can flush, and dead log files are deleted without copying.
A full member takes no entries that a quorum has room for. Disks that the release before had wedged recovered, whether the files were deleted before or after the upgrade; [one such state](wedged-log-needs-its-files-deleted.md) needs more.

**Test.** In `crates/base/raft/tests/groups`: `a_surge_is_stopped_while_the_table_still_has_room_for_it` and `a_log_that_has_filled_its_disk_goes_into_the_table_a_step_at_a_time` in `full.rs`, and two stories of a full member in `room.rs`.
The simulator's seeds from 7,000,000 fill metadata disks.

**Cost.** A surge needs room for its log and its rows at once, so near the end `ENOSPC` can come at half of the free space, and passes when the log is freed. A shard also answers `ENOSPC` while one member is short and another is away.
A group that needs a full member stalls for about 0.6 s in every 10. Freeing log files on a full disk opens the log again, and its writes wait for that.
