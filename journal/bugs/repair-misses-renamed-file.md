# A repair missed the second name of a file that a job kept renaming

Rank 1. Breaks P155, P160 and P13. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A vouch left files with two names. A job moved one of them between directories during `fsck --repair`. The repair exited 0 and ended the alarm, with the file's count of links still 1. `rm` of the old name then destroyed the file under its new name.

**Cause.** A scan is no snapshot. One look that missed the moving name saw a sound file, and that cleared the suspect. [A directory that was being renamed](repair-misses-busy-directories.md) hid its second name too.

**Fix.** Before a repair ends the alarm, it counts names and links once more, in a snapshot of all shards, which is a sound tree. If an inode has more names than links there, the repair fails, names the inode and leaves the alarm on. The snapshot's rows come by the backup's own request, so no format changes.

**Not chosen.** More looks would only make a miss rarer. Mending from the snapshot cannot work beside such a job, since the shard checks the inode's change time.

**Test.** `no_repair_succeeds_while_renames_hide_a_second_name` renames a directory, and failed without the fix. With a file it passed even so, also beside 1,100 other names. So only the tester's script covers files.

**Cost.** Each repair takes a second snapshot, and reads all inodes and names once more, or twice if it finds such an inode. As for the count of quotas, a change of any shard's leader begins that again.
