# Full disks after a restore dropped all kept files, which freed nothing

Rank 1. Breaks P113 and P118. Fixed, from level 5 on, and for the moments after `shoal resume-collection` from level 6 on. Found by an independent tester of the operator's tools (a model).

**How it showed.** After a restore and its repair, a job computed its lost results again before `shoal resume-collection`. The objects from after the backup still held their room, so the pool filled. All 20 kept files were dropped, minutes into their seven days, and the write gave `ENOSPC` all the same.

**Cause.** Kept files gave way wherever the map showed full disks. No shard knew that the object servers free nothing after a restore.

**Fix.** The managers tell the metadata servers while collection is off, in `Duties`. Those then tell their shards of no full disk. Kept files still give way on a full metadata disk.
In release 0.5 the oldest could still give way once collection was resumed, before the orphans had been erased. They now wait for [one pass of collection](../closed-shards.md#one-pass-of-collection), also after a repair.

**Test.** `kept_files_give_way_after_a_restore_only_once_that_frees_room` failed without the fix. `no_kept_file_gives_way_to_the_orphans_of_a_restore` is for the pass.

**Cost.** An optional field in level 5.
