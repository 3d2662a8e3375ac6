# A second restore by a clock that was behind gave out inode numbers again

Rank 1. Breaks P21. Fixed.

**How it showed.** A model listed it from the cost of [the leap by time](restore-reuses-inode-numbers.md). In the simulator, the managers' clocks were set back a day between two restores of one backup. After the vouch that `status` asked for, new numbers were not beyond those of the first restore.

**Cause.** The shards skip numbers by the map's epoch, which a restore sets to the time. The object servers showed the first restore's later time and so stopped the managers, but the vouch left the epoch behind it.

**Fix.** A vouch between a restore and `shoal resume-collection` takes the epoch 2³⁴ beyond any later one that the servers show. The shards then skip 2³⁶ numbers more than the earlier restore did.

**Test.** `no_inode_number_repeats_after_a_second_restore_by_a_clock_that_is_behind`.

**Cost.** The epoch is then 199 days ahead, so a restore within that time takes a vouch too.

**Left.** A clock that is behind, but still later than the first restore, shows nothing. It leaps by the time that it tells, so numbers can repeat. From level 6 on [no old file handle opens them](ids-repeat-after-vouches.md).
