# Full disks after a restore dropped all kept files, which freed nothing

Rank 1. Breaks P113 and P118. Fixed, from level 5 on. Found by an independent tester of the operator's tools (a model).

**How it showed.** After a restore and its repair, a job computed its lost results again before `shoal resume-collection`. The objects from after the backup still held their room, so the pool filled. All 20 kept files were dropped, minutes into their seven days, and the write gave `ENOSPC` all the same.

**Cause.** Kept files gave way wherever the map showed full disks. No shard knew that the object servers free nothing after a restore.

**Fix.** The managers tell the metadata servers while collection is off, in `Duties`. Those then tell their shards of no full disk. Kept files still give way on a full metadata disk.

**Test.** `kept_files_give_way_after_a_restore_only_once_that_frees_room` failed without the fix.

**Cost.** An optional field in level 5.

**Left.** By reading: if writes are being refused, or a rebuild lacks room, when collection is resumed, the oldest kept files can give way before the orphans have been erased.
