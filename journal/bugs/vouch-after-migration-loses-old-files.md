# A vouch that undoes a migration loses files that nobody changed

Rank 1. Breaks P141 and P122. Open, and a part is fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** Files were saved on all replicas. meta0 stopped, and `shoal migrate` moved the files. 55 s later meta1 and meta2 were lost, and vouched for. All 20 files gave `EIO`, and the repair wrote them off. Their bytes were in 20 orphan objects, which the end of the repair released for erasure. The emptying of a sparse pack does the same with no operator, and so, by reading, does any rewrite.

**Cause.** A replaced object is garbage after 45 s unless a backup retains it, however far a replica lags. The remaining replica knows only the old objects.

**Fixed.** While a file has a written-off object, its shard calls none of that file's orphans dead. They go once the file is deleted or its lost bytes are overwritten. The shard looks at only the first 16,384 objects of a file for that. The recovery guide tells of the loss.

**Left.** The files still give `EIO`. No tool puts the orphans back, since only the lost metadata told where in its file an object belongs. A backup from before the move prevents the loss, as long as it is whole.

**Not tried.** A shard could retain what it replaces while a member lags, or move nothing then. With one of three metadata servers down, no migration would then free room, or none would run. Neither would help a disk that goes back to an earlier state.

**Test.** `the_new_objects_of_files_whose_move_a_vouch_has_undone_stay_until_the_files_are_deleted` failed without the fix. Its read of such a file is an expected failure.

**Cost.** The orphans of a damaged file take room, also after a restore, and their holders ask about them every 3 s. A shard reads a file's objects before it calls one of its orphans dead.
