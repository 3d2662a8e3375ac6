# A half-undone rename left two names for one inode

Rank 1. Breaks P141. Fixed from the repair on at level 5, and for the time before it in release 0.6, at level 6. Open for one suspected case.

**How it showed.** The repair's engineer (a model) found it by reasoning, beside [the unlink before a repair](unlink-before-repair-loses-a-file.md), and staged it in the simulator. A write to a staging name that had come back changed the file under its final name.
By reasoning, `rm -r` of a directory's old name before the repair emptied it under the new name too.

**Cause.** The shard of the old name has lost the rename, and that of the new name has kept it. Nothing that is stored says which name is the later, and only a scan of all names shows that there are two.

**Fix.** The repair leaves a directory one name, as before. A file with more names than links keeps them all, and takes no writes until its owner has removed the surplus. The repair lists its paths.
Until the repair, [a shard that has gone back serves only the operator](../closed-shards.md).

**Test.** `a_write_to_a_name_that_has_come_back_spares_the_renamed_file`, which failed without the fix. `no_job_reaches_a_name_that_a_vouch_has_brought_back_before_the_repair` and `no_rename_on_an_open_shard_replaces_a_name_on_a_closed_one` cover the time before.
`a_write_before_the_repair_spares_a_file_under_its_other_name` covers a restore of different backups, and `managers_that_go_back_to_before_a_vouch_keep_its_shard_closed` managers that forget.

**Cost.** An open for writing or an unlink of a file with several names reads one more row.

**Two holes,** suspected by reading and then staged. Both were real.

- After a restore, the shards waited only 30 s for one that did not start. In `restored_shards_wait_for_one_that_starts_late_with_another_backup` a job overwrote four old names meanwhile. They now wait without a limit, and `shoal status` says why.
- Managers that had gone back learnt of closed shards from the leaders, at their own vouch. In `a_closed_shard_that_has_no_leader_at_a_vouch_for_the_managers_stays_closed` the shard then reopened. They now log all shards as unasked, and tell none to reopen until its leader has answered in its own term.

**Left,** from reading, and not staged. If a coordinator goes back, one participant can commit while another aborts. [For a rename that is harmless](../closed-shards.md#three-shards). A widening moves names between its participants, and was not examined.

**Tried and taken out.** Commit 6c287301 refused to write, truncate or unlink any earlier file until the repair. That stopped the loss, but also failed every job that changes a file after a vouch that lost nothing, such as the one after a power cut. After a failover it refused new files too. No shard knows which of its files have two names, so release 0.6 has all calls wait, but only on the shards that have gone back.

**Not chosen.** The repair could give the second name a copy of the file, but may lack the room or some objects. Storing the time of each name's change would tell the later name, at a cost to every create.
