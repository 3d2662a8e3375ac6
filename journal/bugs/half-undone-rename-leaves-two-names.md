# A half-undone rename left two names for one inode

Rank 1. Breaks P141. Fixed from the repair on, at level 5. Given up for the time before the repair.

**How it showed.** The repair's engineer (a model) found it by reasoning, beside [the unlink before a repair](unlink-before-repair-loses-a-file.md), and staged it in the simulator. A write to a staging name that had come back changed the file under its final name.
By reasoning, `rm -r` of a directory's old name before the repair emptied it under the new name too.

**Cause.** The shard of the old name has lost the rename, and that of the new name has kept it. Nothing that is stored says which name is the later, and only a scan of all names shows that there are two.

**Fix.** The repair leaves a directory one name, as before. A file with more names than links keeps them all, and takes no writes until its owner has removed the surplus. The repair lists its paths.

**Test.** `a_write_to_a_name_that_has_come_back_spares_the_renamed_file`, which failed without the fix. `a_write_before_the_repair_spares_a_file_under_its_other_name` is the expected failure.

**Cost.** An open for writing or an unlink of a file with several names reads one more row.

**Left.** Between the vouch and the repair, a job can overwrite the file or empty the directory by its old name. A descriptor from before the repair can still write.

**Tried and taken out.** Commit 6c287301 refused to write, truncate or unlink any earlier file until the repair. That stopped the loss, but also failed every job that changes a file after a vouch that lost nothing, such as the one after a power cut. After a failover it refused new files too. No narrower refusal is possible before the repair's scan, since no one shard knows that a file has two names.

**Not chosen.** The repair could give the second name a copy of the file, but may lack the room or some objects. Storing the time of each name's change would tell the later name, at a cost to every create.
