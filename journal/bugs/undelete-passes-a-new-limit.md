# An undelete soon after the deletion passed a lowered limit

Rank 4. Breaks P117, and bears on P55. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** Root set a hard limit of 2,100 KiB for a user who had 20,480. The user deleted everything, and `shoal quota` showed 0. An undelete 3 s later restored it all.

**Cause.** An unlinked file stays charged until it is shelved, after 45 s, though `shoal quota` leaves it out. `Ledger::foresee` so saw no rise in its restoring, and asked for no allowance. The account got back no more than it had.

**Fix.** The leader asks for the whole file's allowance, unless a client has told it that the file is open. If the account has too little left, the quota master's recall starts a census, which ends the old charge, as it does for a write. `foresee` is as it was, since every replica applies it to old entries.

**Test.** `a_file_that_was_just_deleted_is_not_restored_beyond_a_lowered_limit` failed without the fix. `a_file_that_was_just_deleted_is_restored_if_it_just_fits` shows that the file is not counted twice.

**Cost.** Under a limit, such an undelete may wait for the quota master and for a census.

**Not chosen.** The leader could end the charge itself before it plans the undelete. A user who holds the file open could then have its room twice.
