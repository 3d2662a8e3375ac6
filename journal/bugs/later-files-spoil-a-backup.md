# Files that a crowd made after a backup spoilt that backup

Rank 2. Broke P151. Fixed in 0.6, and in no release.

**How it showed.** After a backup of an empty file system, crowds made 96 files, which were then migrated. The shards retained 16 MB, and `status` said that the backup was no longer whole. Files that were made one by one left it whole, with nothing retained.

**Cause.** A shard told by its serial whether a file was older than the backup, and took a file with [another shard's serial](../creates-side-by-side.md) for old. So later checkpoints used up the room that the backup's own files need.

**Fix.** A shard keeps the latest birth time of such files, and notes it with each backup. A file that was born later cannot be in that backup, however the clocks have stepped.

**What is left.** An id that the file's own shard has lent before the backup still counts as old. Those are one in as many as there are shards, of the 1,280 ids at most that each session holds.

**Test.** The simulator's `a_backup_retains_objects_for_a_crowds_earlier_files_and_none_for_its_later_ones`.
