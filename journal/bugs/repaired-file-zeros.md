# Lost bytes of a repaired file read as zeros

Rank 2. Breaks P6 and P40. Fixed.

**How it showed.** It was a known issue of release 0.4. After `fsck --repair`, a damaged file's lost bytes read as zeros through a file handle or `/proc/self/fd`.

**Cause.** The repair made holes of the lost bytes, and relied on nobody reaching the file outside `/lost+found`. Only descriptors from before the repair were refused.

**Fix.** A repair makes no holes. It [writes the objects off](../../docs/design/backup.md#written-off-objects), so the file keeps its extents, and every reader of any release gets the bytes or `EIO`.
The write-off is an order of level 5. Shards refuse release 0.4's order `SetAside`, so an old `fsck` stops before it makes a hole. They still apply that order's log entries as release 0.4 did.

**Test.** `lost_bytes_give_an_error_by_every_way_to_a_repaired_file_on_new_and_old_mounts`, and `a_backup_of_the_release_before_is_restored_and_is_repaired_after_the_upgrade`.

**Cost.** No repair runs at level 4. Holes that release 0.4's repair has made stay holes.
