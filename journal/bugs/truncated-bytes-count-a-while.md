# What had been freed still counted for a while

Rank 3. Breaks P56. Fixed.

**How it showed.** Right after a truncation of more than about 2,000 segments, a write to another file got `EDQUOT` though it fitted. So could a `mkdir` right after an `rmdir`, if a message between shards was lost.

**Cause.** Dropped segments count until they are reclaimed, some 2,000 with each log entry. And a removal is acknowledged before the inode's shard has heard its outcome.

**Fix.** With its count, a shard tells the quota master how much may be about to be freed. No refusal rests on that, so the change waits.

**Test.** `what_a_large_truncation_frees_can_be_used_at_once_for_another_file` was the expected failure. `a_removal_that_its_inodes_shard_has_yet_to_hear_of_makes_room` shows the other way.

**Cost.** A message, at level 3. A change that does not fit may wait for a truncation to be reclaimed before it is refused.
