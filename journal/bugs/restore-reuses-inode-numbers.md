# A restored file system gave out inode numbers again

Rank 1. Breaks P21, P94. Fixed.

**How it showed.** An independent tester of the restore (a model) added a metadata server after the backup, or restored one backup twice. Of 200 new files, 30 to 150 had a lost file's inode number. Each such file's old handle opened the new file, and overwrote it.

**Cause.** Inode numbers leapt only with a shard's term, which two restores of one backup raise alike. A shard that came after the backup was founded again, and counted from 1.

**Fix.** Every shard, whenever it is founded, also skips 4,000 numbers for each second from 2026 to the last restore. The map's epoch already showed that time, so no format changes, and the cure works at level 4. Restored terms leap by the time too.

**Test.** `no_inode_number_repeats_whichever_backup_is_restored_and_whichever_shards_came_later`.

**Cost.** A restore in 2036 uses up a seventh of a shard's 2⁴³ numbers. The leap trusts the managers' clock. It does not pass a shard that has averaged over 4,000 new inodes a second from one restore to the next; a higher rate would use the numbers up within decades.
