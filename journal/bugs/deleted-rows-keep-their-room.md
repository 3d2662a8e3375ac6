# A full metadata disk stayed full with its rows deleted

Rank 2. Breaks P67. Fixed.

**How it showed.** In 2 of 28 runs on a busy machine, a test deleted every row of a full disk, and the table's files were all still there two minutes later.
And two servers with under 1 MiB free tried every second to copy a file of 64 MiB. That took their last bytes from the log, and left an empty file each time.

**Cause.** RocksDB deletes a compaction's inputs when it ends, unless a reader holds them. It then looks again only after the next flush or compaction, and a full disk has none.
In the second case, once any value was dead, every compaction copied at least one file. If that did not fit, not even the wholly dead files were freed.

**Fix.** While room is wanted, each round first compacts without copying, and then has RocksDB look for files that nobody needs. It copies only if what lives in an average file fits, and pauses after a failure.

**Test.** `files_that_a_reader_held_through_their_compaction_are_freed_after_it` in `crates/base/raft/tests/groups/reading.rs`, and `files_that_are_wholly_dead_are_freed_where_there_is_no_room_to_copy_another` in `full.rs`.

**Cost.** Each round lists the table's folder.
