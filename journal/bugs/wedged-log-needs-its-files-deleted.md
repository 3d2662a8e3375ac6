# Disks that the release before has wedged may need their newest files deleted

Rank 3. Breaks P67. Open.

**How it showed.** After [a checkpoint had wedged them](checkpoint-wedges-full-disks.md) under the release before, two of three servers could free only 17 and 6 MiB when they were upgraded. They served, and recovered once that checkpoint was deleted.

**Cause.** A file of the log is freed only when all of it is in the table, so moving the log there takes room for one file, 32 to 64 MiB. With less, the log is applied in memory, and only deletions of what is *in that log* shrink what is owed.
Deleting older files frees nothing, since their deletions cannot be flushed ahead of the entries before them.

**Fix.** None. This build does not get into the state by itself. Deleting the files of the last checkpoint ends it, and so does freeing 100 MB on each disk. Nothing is lost meanwhile.

**Test.** `a_log_that_has_left_no_room_for_a_step_is_freed_by_deleting_older_rows`, in `crates/base/raft/tests/groups/full.rs`, is expected to fail. The test beside it deletes the newer rows.

**Cost.** None.
