# No change moved a split directory's time once it was set ahead

Rank 2. Breaks P24. Fixed from level 4.

**How it showed.** After `touch` with a time an hour ahead, a create, a rename and an unlink all left that time.

**Cause.** The greatest of the stripes' times was taken, and only one stripe sees a change.

**First fix, in release 0.3.** A time that lies beyond its stripe's change time was set on all stripes, so any other is from a later change, and counts
first. But once the set time had passed, a `chmod` made it count again.

**Fix.** Each stripe stores whether its time was set (`Attr::is_mtime_set`, an optional field), and a change of a name clears that. The leader decides the flag and logs it, so that
old entries apply as they did. The first rule stays for times that were set below level 4, and is all that a mount of release 0.3 has.

**Tests.** `any_change_moves_a_split_directorys_time_that_was_set_ahead`, and `a_chmod_does_not_bring_back_a_split_directorys_time_that_was_set_ahead`, which was an expected failure until then.

**Cost.** Six bytes in each stripe of a directory whose time was set, until its next change.
