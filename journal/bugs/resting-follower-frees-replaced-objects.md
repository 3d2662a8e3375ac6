# A follower that rested could lack the compaction whose old objects were deleted

Rank 3. Fixed in 0.6, and in no release. Found and fixed by reading, and never seen.

**How it would have shown.** A follower rests in a surge, misses a compaction's entry, and dies over 3 s later without having caught up. The replaced objects are deleted. If an operator then vouches for that member alone, files that nobody changed point to them.

**Cause.** `Consensus::do_all_keep_up` counted a follower with an `Excuse` as caught up. The collector takes such a member to have every entry that is 3 s old. But an excuse lasts for 3 s of rest and 1 s more, and a second rest can renew it.

**Fix.** A follower keeps up only if it has applied what was committed a second ago, with an excuse or without.
Our first fix (3df4582b) left out every follower with an excuse, also one that had caught up since. In `replaced_objects_go_once_the_member_is_back_or_their_disks_are_tight` the objects then stayed until the lead was handed back, and so for another grace of 45 s.

**Test.** `replaced_objects_are_held_while_the_spare_follower_lags_and_no_longer`.

**Cost.** Replaced objects are held for as long as a resting follower lags.
