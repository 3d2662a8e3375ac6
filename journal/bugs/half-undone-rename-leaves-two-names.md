# A half-undone rename left two names for one inode

Rank 1. Breaks P141. Fixed. The fix takes level 5.

**How it showed.** The repair's engineer (a model) found it by reasoning, beside [the unlink before a repair](unlink-before-repair-loses-a-file.md), and staged it in the simulator. A write to a staging name that had come back changed the file under its final name.
By reasoning, `rm -r` of a directory's old name before the repair emptied it under the new name too.

**Cause.** The shard of the old name has lost the rename, and that of the new name has kept it. Nothing that is stored says which name is the later, and only a scan of all names shows that there are two.

**Fix.** From a vouch that may have lost changes, or a restore from several backups, until the repair, no earlier file is opened for writing, truncated, unlinked or replaced. Those calls give `EPERM`. Reads, renames and new files work.
The repair leaves a directory one name, as before. A file with more names than links keeps them all, and takes no writes until its owner has removed the surplus. The repair lists its paths.

**Test.** `a_write_to_a_name_that_has_come_back_spares_the_renamed_file`, which fails without either half, and `an_unlink_before_the_repair_destroys_no_file_under_its_other_name`.

**Cost.** Jobs that change earlier files fail until the repair, even after a vouch that lost nothing. A leader tells new files by their serials, so after a failover, or a rename to another shard, a new file counts as an earlier one. An open for writing or an unlink of a file with several names reads one more row.

**Left.** A descriptor from before the loss can still write. A server that restarts while the managers are away does not know that a repair is due.

**Not chosen.** The repair could give the second name a copy of the file, but may lack the room or some objects. Storing the time of each name's change would tell the later name, at a cost to every create.
