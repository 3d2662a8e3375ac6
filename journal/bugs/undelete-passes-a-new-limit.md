# An undelete soon after the deletion passes a lowered limit

Rank 4. Breaks P117, and bears on P55. Not reached. Found by an independent tester of the operator's tools (a model).

**How it showed.** Root set a hard limit of 2,100 KiB for a user who had 20,480. The user deleted everything, and `shoal quota` showed 0. An undelete 3 s later restored it all.

**Cause.** By reading: an unlinked file stays charged until it is shelved, after 45 s, though `shoal quota` leaves it out. `Ledger::foresee` so sees no rise in its restoring, and asks for no allowance. The account gets back no more than it had.

**Cure, untried.** The leader could end the file's charge before it plans the undelete. `foresee` itself must not change for old entries, as every replica applies it.

**Test.** `a_file_that_was_just_deleted_is_not_restored_beyond_a_lowered_limit` is an expected failure.
