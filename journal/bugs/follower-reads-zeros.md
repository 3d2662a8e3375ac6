# A follower read zeros before a record, and a `stat` told a size that never was

Rank 2. Breaks P27, P28 and P40. Fixed from level 6 on.

**How it showed.** Two nodes took turns to add records by `pwrite`, the second under `O_DSYNC`. A third followed through a read-only descriptor, and found zeros for the earlier record in 151 of 8,636 reads.
Beside such writers, 40 of 56,527 calls of `fstat` told the end of the later and shorter write. A tester (a model) found both in release 0.5.

**Cause.** The shard had the writers commit, and answered. The client then showed a later version, or its own later writes. Those could lack another node's write that had come between.

**Fix.** A call that is overtaken in that way [asks for the file at rest](../one-instant.md).

That cured the reads, and left 33 wrong sizes in 73,572. A mount that found the file to have shrunk since the answer replaced that answer by the latest committed version. It now asks anew.

**Test.** The three stories in `testing/sim/src/instants.rs`, which failed without the fix, and `a_stat_beside_two_writers_and_a_truncation_shows_no_size_that_the_file_never_had` on real mounts. The judge of shared files holds every read and size to the same rule, under faults.

**Cost.** One more request for a call that is overtaken.
