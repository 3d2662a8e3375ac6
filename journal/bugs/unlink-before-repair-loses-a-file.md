# An unlink between a vouch and its repair destroyed a file

Rank 1. Breaks P141. Fixed. The fix takes level 5.

**How it showed.** An independent tester of backup and repair (a model) found it. A vouch undid half of some renames. Unlinking 84 staging names that had come back lost all 84 files under their final names.

**Cause.** Those files had two names and one link. The shard reaped them by that count, and the repair took a name of an inode without links for dangling. `status` was healthy meanwhile.

**Fix.** The managers [log that a repair is due](../../docs/design/backup.md#until-the-repair), and until then no shard removes an inode. The repair gives an inode without links the count of its names, and a shard refuses to drop the name of an inode that is there.
A restore of one backup does not raise that state. A backup is a snapshot with whole transactions only, so its counts are right, which the simulator checks after each restore. A restore from several backups does raise it.
The first fix looked only for peers that had started on empty disks. A second tester (a model) vouched while two dead servers were still down, and got no call for a repair (`early-vouch-asks-for-no-repair`). Silent peers now count too.
Refusing every unlink until the repair was weighed. It would also save a directory with two names from `rm -r`, but would fail jobs after vouches that lost nothing.

**Test.** `an_unlink_before_the_repair_destroys_no_file_under_its_other_name`, `a_file_whose_count_was_too_low_outlives_an_unlink_until_the_repair`, and for the vouch `a_vouch_for_a_lost_server_calls_for_a_repair_if_another_has_lost_its_disk` and `a_shard_whose_lost_table_had_the_last_copy_says_so_and_goes_on_once_that_is_accepted`.

**Cost.** Until the repair, and while a server does not hear the managers, deleting frees no room. A name whose unlink was half undone stays.
