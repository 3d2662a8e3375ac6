# A file of `O_TMPFILE | O_EXCL` could be given a name

Rank 4. Breaks P91. Fixed from level 5 on.

**How it showed.** An independent tester of the tools (a model) linked 20 of 20 such files. ext4 gives `ENOENT`.

**Cause.** The kernel refuses that link only if it holds a link count of 0, which the mount hides from it. The shard made every unnamed file linkable.

**Fix.** The create tells the shard of `O_EXCL`, and the shard makes the file as one that has been unlinked.

**Test.** `unnamed_files_zeroed_ranges_births_the_immutable_flag_and_handles_work_across_mounts`, which failed without the fix.

**Cost.** An optional field of level 5.
