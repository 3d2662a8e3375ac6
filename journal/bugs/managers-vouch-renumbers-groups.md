# A vouch for the managers gave placement groups' numbers out again

Rank 1. Breaks P6, P121, P141. Fixed from level 5 on, and for a pool that is down from level 6 on. Found by an independent tester of the operator's tools (a model).

**How it showed.** A cluster gained two pools, and its managers then went on from older disks, by a vouch. All 30 files of one pool gave `EIO`, the pools swapped their data, and `fsck` passed.

**Cause.** Files name groups by number. The planner gave the forgotten numbers to other pools, and to narrower groups. Nobody read or handed over the fragments in the positions that were left out.

**Fix.** Each object server reports the positions of which it has fragments. Managers that have been vouched for found the forgotten groups again from those reports, in their pools, before they plan.
A position that an existing group lacks becomes a [retired](../narrowing.md) one. Readers find it there until the group widens, or its objects are rewritten.
Managers cannot know of a pool that they have forgotten and that is down. So a metadata server whose heartbeat goes unanswered tells of the pools in its own map. The managers refuse the vouch until over half of such a pool's servers are heard, or `--without-pool` gives it up.

**Test.** `files_outlive_a_vouch_for_managers_that_have_forgotten_their_pools`. The managers go on recalling for good, since a server may return at any time. `an_earlier_vouch_for_the_managers_holds_up_neither_a_narrowing_nor_a_restore` looks for harm in that, and finds none.

**Cost.** About 70 bytes in an object server's heartbeat. If a pool is given up, its numbers can still go to another pool. Its files are then readable, but move into that pool.
Managers whose old disks are from before level 5 recall nothing.
