# Disks that the release before has wedged needed their newest files deleted

Rank 3. Breaks P67. Ended: "the release before" is 0.2, whose clusters are no longer served.

**How it showed.** After [a checkpoint had wedged them](checkpoint-wedges-full-disks.md) under the release before, two of three servers could free only 17 and 6 MiB when they were upgraded. They served, and recovered only once that checkpoint was deleted.

**Cause.** A file of the log is freed only when all of it is in the table, so moving the log there takes room for one file, 32 to 64 MiB. With less, the log is applied in memory, and only deletions of what is *in that log* shrink what is owed.
Deleting older files frees nothing, since their deletions cannot be flushed ahead of the entries before them. A server also never counted as stuck while any one of its groups saved small batches.

**Fix.** A wedged table is [replaced](../../docs/design/replication.md#full-disks). One member at a time lets its group go on without it, drops its table and its committed log, and borrows the leader's table, which is without what was deleted.
Three servers were wedged by the release before, left with 8, 12 and 17 MiB, and upgraded. Two minutes after the older files were deleted, all were healthy.
A first form had each group choose its own member. Two servers then dropped some of their groups each, neither could free its log, and both stayed full.

Three, four and five servers that were left with 3 to 40 MiB also recovered, in two of those runs though one or all were killed as tables were dropped. [With less](log-takes-the-last-room.md), one did not.

**A group with one copy needs a little room and a restart.** It has nobody to borrow from, and no design cures it wholly in files that the release before must still read:

1. Its disk must always hold a table and the log from there on. The entry that deletes a file reads that file's rows (`Editor::replace`), and a restart applies it again. So those rows can go only once the table has all the entries before it.
2. The entries of one batch of the log have one checksum. So none of their room can be freed until all their rows are in the table, or in a copy of the batch.
3. So with less room than its oldest batch needs, the disk has no next state. The release before has left 6 MiB free, and has written batches of 10 to 19 MiB.

Freeing a file batch by batch was built, and did not help. It punched the entries of each dead batch out of the oldest file, and left the headers and footers, which are all that a start reads of them.
On the test's disk, whose files have 1 MiB, it stayed full with 0.5 and 1 MiB free, as it does without that. With 1.5 MiB and more it recovers without. The table's steps leave room for logging the deletions, and that is about a file's worth itself.

In two runs the release before did not wedge a lone server; the test below stages that state.

**Test.** `wedged_tables_are_replaced_one_at_a_time` and `the_last_of_three_wedged_members_goes_first_whoever_leads`, in `crates/base/raft/tests/groups/room.rs`, and `a_batch_that_never_fits_is_returned_though_small_ones_pass_it`.
For one copy, `a_log_that_is_given_room_for_a_step_is_freed_by_deleting_older_rows` in `full.rs`. Without the restart, 4 MiB more did not free it in two minutes. `a_log_that_has_no_room_for_a_step_is_freed_by_deleting_older_rows` is an expected failure.

**Cost.** A group is at two copies from when a member drops its table until the next fits, which may take deleting. That begins about a minute after the upgrade.
