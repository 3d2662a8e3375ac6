# Putting a table back for one group deleted what the others had gained

Rank 2. Breaks P13. Fixed.

**How it showed.** Found by reading the cure of [bad-sector-restarts-for-ever](bad-sector-restarts-for-ever.md), and in no release. A table was set aside, and one group got a new one. When the old could be read again
it was put back for a second group, and the first group's rows were gone. A log was not put back at all once any group had written to the new one.

**Cause.** The log and the table are shared by all groups, and were swapped whole. A part that was set aside a third time also deleted the second.

**Fix.** The old and the present parts are read whole. The old are given each group of which the present ones have more, and only then take their place. If that fails, nothing is given up. Each part that is set aside gets a name of its own.

**Test.** `what_one_group_has_gained_is_kept_when_a_part_is_put_back_for_another`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** The start takes as long as reading both. It needs room for a copy of the present parts; without that, the group that lacks its table goes on waiting.
