# A removed directory that is held open has the times of 1970

Rank 3. Breaks P24. Open.

**How it showed.** In a comparison with ext4. One mount opened a directory, and another removed it. `fstat` then gave a time of 0, `fgetxattr` gave `ENODATA`, and a `chmod` from before the removal was missed.

**Cause.** Shards keep nothing of a removed directory. The daemon answers from what it last told the kernel, and an `opendir` fetches only the mode and owner.

**Fix.** None has been tried. A shard could keep a removed directory's inode as it does an unlinked file's, for as long as clients report it.

**Test.** `a_directory_that_another_mount_has_removed_keeps_its_times_and_attributes` is expected to fail.

**Cost.** None.
