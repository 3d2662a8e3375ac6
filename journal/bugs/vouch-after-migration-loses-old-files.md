# A vouch that undoes a migration loses files that nobody changed

Rank 1. Breaks P141 and P122. Fixed in release 0.6, from level 6 on, for a member that lags. Found by an independent tester of the operator's tools (a model).

**How it showed.** Files were saved on all replicas. meta0 stopped, and `shoal migrate` moved the files. 55 s later meta1 and meta2 were lost, and vouched for. All 20 files gave `EIO`, and the repair wrote them off. Their bytes were in 20 orphan objects, which the end of the repair released for erasure. The emptying of a sparse pack does the same with no operator, and so, by reading, does any rewrite.

**Cause.** A replaced object is garbage after 45 s unless a backup retains it, however far a replica lags. The remaining replica knows only the old objects.

**Fix.** A leader [holds the objects that a compaction replaces](../closed-shards.md#holding-replaced-objects) until every voter has that entry.
And while a file has a written-off object, its shard calls none of that file's orphans dead. They go once the file is deleted or its lost bytes are overwritten. The shard looks at only the first 16,384 objects of a file for that. The recovery guide tells of the loss.

**Left.** The files still give `EIO` if the remaining disk is an old copy, or if the old objects were let go because their disks had under an eighth free. No tool puts the orphans back, since only the lost metadata told where in its file an object belongs. A backup from before the move prevents the loss, as long as it is whole.

**Test.** `files_that_were_moved_while_a_member_was_down_outlive_a_vouch_that_leaves_only_that_member` was an expected failure. `replaced_objects_go_once_the_member_is_back_or_their_disks_are_tight`.
`the_new_objects_of_files_whose_move_a_vouch_has_undone_stay_until_the_files_are_deleted` now starts from an old copy.

**Cost.** The orphans of a damaged file take room, also after a restore, and their holders ask about them every 3 s. A shard reads a file's objects before it calls one of its orphans dead.
