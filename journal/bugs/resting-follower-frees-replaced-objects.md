# A follower that rests may lack the compaction whose old objects are deleted

Rank 3. Open. Found by reading, and never seen.

**How it would show.** A follower rests in a surge, misses a compaction's entry, and dies over 3 s later without having caught up. The replaced objects are deleted. If an operator then vouches for that member alone, files that nobody changed point to them.

**Cause.** `Consensus::do_all_keep_up` counts a follower with an `Excuse` as caught up. The collector takes such a member to have every entry that is 3 s old. But an excuse lasts for 3 s of rest and 1 s more, and a second rest can renew it.

**Not tried.** Leave followers with an excuse out of `do_all_keep_up`.

**Test.** None yet.
