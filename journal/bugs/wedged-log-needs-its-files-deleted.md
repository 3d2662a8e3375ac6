# Disks that the release before has wedged needed their newest files deleted

Rank 3. Breaks P67. Partly fixed.

**How it showed.** After [a checkpoint had wedged them](checkpoint-wedges-full-disks.md) under the release before, two of three servers could free only 17 and 6 MiB when they were upgraded. They served, and recovered only once that checkpoint was deleted.

**Cause.** A file of the log is freed only when all of it is in the table, so moving the log there takes room for one file, 32 to 64 MiB. With less, the log is applied in memory, and only deletions of what is *in that log* shrink what is owed.
Deleting older files frees nothing, since their deletions cannot be flushed ahead of the entries before them. A server also never counted as stuck while any one of its groups saved small batches.

**Fix.** A wedged table is [replaced](../../docs/design/replication.md#full-disks). One member at a time lets its group go on without it, drops its table and its committed log, and borrows the leader's table, which is without what was deleted.
Three servers were wedged by the release before, left with 8, 12 and 17 MiB, and upgraded. Two minutes after the older files were deleted, all were healthy.
A first form had each group choose its own member. Two servers then dropped some of their groups each, neither could free its log, and both stayed full.

**A group with one copy is not cured.** It has nobody to borrow from. Its disk must always hold a table, and the log from there on. So the older rows can go only once the table has taken all the entries before their deletion.
Each batch of the log has one checksum, and can be freed only after its rows are in the table. The release before wrote batches of any size, and can leave less room than that. Freeing parts of files would only narrow this, and was not built.

**Test.** `wedged_tables_are_replaced_one_at_a_time` and `the_last_of_three_wedged_members_goes_first_whoever_leads`, in `crates/base/raft/tests/groups/room.rs`, and `a_batch_that_never_fits_is_returned_though_small_ones_pass_it`.
For one copy, `a_log_that_has_left_no_room_for_a_step_is_freed_by_deleting_older_rows` in `full.rs` is expected to fail.

**Cost.** A group is at two copies from when a member drops its table until the next fits, which may take deleting. That begins about a minute after the upgrade.
