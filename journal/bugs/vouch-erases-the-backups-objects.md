# A vouch erased the objects of a later backup

Rank 1. Breaks P141, P151 and P153. Fixed from level 5 on.

**How it showed.** An independent tester of the operator's tools (a model) started a shard on disks from before the latest backup, vouched, and restored the backup 30 s later. All 10 unchanged files gave `EIO`. `status` had called the backup whole, and had said that nothing was being freed.

**Cause.** While a repair was due, a shard removed no inode, but still called an object dead if it had no file for it. And a shard that knew of no backup had no say in whether the backup was whole.

**Fix.** Until the repair, a shard calls no object dead and offers no garbage. So the operator can still restore the backup. If some shard knows of no backup when the repair ends, the managers log that the backup is no longer whole.

**Test.** `a_vouch_erases_no_object_so_a_later_backup_can_still_be_restored` and `the_repair_after_such_a_vouch_frees_the_objects_and_the_backup_is_no_longer_whole`.

**Cost.** Overwritten bytes too keep their room until the repair. A shard that was founded after the backup also knows of none, so such a repair can ask for a new backup without need. The managers' state has one more field.
