# A killed backup passed `--verify`, though nothing was retained for it

Rank 1. Breaks P151, P152 and P153. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** `shoal backup` got `SIGTERM` just after it had written the manifest. `--verify` passed, and `shoal status` called the backup before it whole. After a migration and a restore of the killed backup, 20 of 20 unchanged files gave `EIO`.

**Cause.** The shards take a backup for their last only at the step End, which must follow the manifest. The folder had no sign of that step. A shard that was silent at End left the same folder.

**Fix.** The folder has an empty file `unconfirmed` from before the manifest until every shard has answered End. With that file `--verify` fails, and a restore warns and goes on. Backups of earlier releases have no such file, and verify as before, even one that was killed so.

**Not chosen.** Removing the folder, or refusing to restore it: End may have reached the shards, which then retain nothing for the backup before. A sign that is written after End: it would take a new field to tell older backups apart.

**Test.** `a_backup_that_is_killed_after_its_manifest_does_not_verify_but_can_be_restored` and `a_backup_that_the_shards_have_not_confirmed_is_restored_with_a_warning` failed without the fix.

**Cost.** Two more syncs of the folder. A command that is killed just after End leaves a good backup that does not verify, while the one before verifies and has lost its retention. So the message names both.
