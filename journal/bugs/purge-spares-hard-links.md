# A purge removed only one name of a file that had several

Rank 4. Breaks P124. Fixed from level 5 on.

**How it showed.** An independent tester of the operator's tools (a model) purged ten old files of three names each. Ten names went, twenty were "in use", and no byte was freed.

**Cause.** The first unlink moves the file's change time, so the file is no longer old.

**Fix.** The file's shard notes the attributes that the purge's unlink has left, and the time since which the file was unused. While the attributes are the same, the file is still that old. The command leaves a change time after its own start for the shard to judge.

The unlink could not just leave the change time, since a mount's check of renames relies on each unlink moving it.

**Test.** `a_purge_removes_every_name_of_an_old_file`, and `the_removal_of_one_name_spares_no_other_unless_the_file_has_changed_since`.

**Cost.** One row for each file that a purge has left a name. If a purge is stopped between two names, the next takes the file for new.
