# Two empty members elected a third that was behind

Rank 1. Breaks P12, P13. Fixed.

**How it showed.** Of 24 synced files 12 were gone and 12 old, and `shoal status` was healthy.

**Cause.** An empty replica counted as a witness, though two of them had been a majority.

**Fix.** A replica that starts empty says so, in its log's head and in its answers, until it has caught up. If two of three voters do, the group waits, and `shoal status` names `shoal server vouch`, which now
also takes a server that is up. A shard is born only once all its members have caught up.

**Test.** `two_empty_members_do_not_elect_the_third_without_an_operator`, `a_member_that_started_empty_counts_so_until_it_has_caught_up_however_often_it_restarts`, two stories of the simulator's `past`,
and the seeds from 6,000,000, which catch `trust-empty-members`.
With the rules of this fix and of [the next](borrower-hides-a-move.md), some seeds of `nothing_is_lost_with_a_table_while_another_disk_is_old` draw other faults. Its seed 75 now keeps a member away for 1.8 s,
and so destroys the only table that has two entries, as seed 2670 always did. Of 900 seeds, none drew that before and two did afterwards. The test let no seed below 150 draw it. Now it demands that
the member was away for over 1.7 s, that the group waits, and that it then recovers with the latest disk. No other seed up to 150 may draw it.
With every absence set to between 1.7 and 2.2 s, 6 of 2,515 rounds drew it, and 8 of 2,498 at ff69997.

**Cost.** The group waits even if the third member was current, since nobody can know that. So do the managers. The mark is a value of the stored vote, which an earlier build overwrites unread. It costs one sync at the end of a catch-up.
New shards wait for a member that is down, until it is gone.
