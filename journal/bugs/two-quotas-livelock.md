# Two nearly full quotas stalled creates

Rank 1. Breaks P7, P56. Fixed.

**How it showed.** With a user's and a group's limit both nearly full, creates on four mounts took 100 s. There was no fault, and `status` was healthy.

**Cause.** A change asked only for the accounts that it lacked, and the master granted and recalled each account by itself. A shard got the user's inode, asked for the group's, and had lost the first when the second came.

**Fix.** A change asks for all its limited accounts. The master counts, recalls and grants all that a shard wants together, and shards take turns to come first in all of them. Counting no longer overlaps granting, which
did away with accounts that rest for a round.

**Test.** `creates_near_several_limits_at_once_wait_for_a_few_rounds_only`, with four limits. Without the fix a create waited 2,983 of 3,000 ticks. Its first bound, 60 ticks, was a guess that the fixed code missed with 71;
the test now derives one of 120.

**Cost.** Near a limit a change may wait for one or two more rounds, and for another account's recall. No format changes.
