# A half-undone rename leaves two names for one inode

Rank 1. Breaks P141. Open.

**How it showed.** The repair's engineer (a model) found it by reasoning, beside [the unlink before a repair](unlink-before-repair-loses-a-file.md), and staged it in the simulator. A write to a staging name that had come back changed the file under its final name.
By reasoning, `rm -r` of a directory's old name before the repair empties it under the new name too.

**Cause.** The shard of the old name has lost the rename, and that of the new name has kept it. Nothing that is stored tells this from a hard link, or says which name is the later.

**Fixes weighed.** None was built. Refusing all changes until the repair would save directories, but the repair cannot choose between a file's names. For that, each name needs the time and the kind of the change that made it.

**Test.** `a_write_to_a_name_that_has_come_back_spares_the_renamed_file`, an expected failure.
