# A lost table beside an old disk loses what the third member lacks

Rank 1. Beyond P13, which promises one bad disk of three. Given up.

**How it showed.** Raft's seeds 599 and 2670 [showed it](../second-reading.md). The group waits and says so, and gives no wrong answer.

**Cause.** Two disks had the changes. One went back, and the other had them only in its table, which was lost.

**Why no cure exists.** A group must go on with one member away, so for that time two disks hold its changes. A disk is finite, so its log must in the end give way to the table. From then on the two faults destroy every copy, and no rule for recovery can bring one back.
Keeping more log only moves the bound. A disk with room keeps [up to 4 GiB or a million entries](../catching-up.md), a spare server takes the absent member's place after a minute, and the damaged table is set aside.

**Test.** `a_lost_table_beside_an_old_disk_takes_no_vouch_however_far_the_third_member_is_behind`, an expected failure. `a_group_waits_for_a_lost_table_only_if_that_had_the_last_copy_of_some_entries` shows that nothing less stops the group.
