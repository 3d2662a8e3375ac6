# No change moved a split directory's time once it was set ahead

Rank 2. Breaks P24. Partly fixed.

**How it showed.** After `touch` with a time an hour ahead, a create, a rename and an unlink all left that time.

**Cause.** The greatest of the stripes' times was taken, and only one stripe sees a change.

**Fix.** A time that lies beyond its stripe's change time was set on all stripes, so any other is from a later change, and counts
first. If the set time passes and then a `chmod` comes, it counts again, until the next change. The stripes then look as if one had changed at that very time, so a cure has to store which time was set.

That cure is possible, and is not built: each stripe would record whether its time was set or came from a change, which is a new format.

**Test.** `any_change_moves_a_split_directorys_time_that_was_set_ahead`.
Expected to fail: `a_chmod_does_not_bring_back_a_split_directorys_time_that_was_set_ahead`.

**Cost.** None.
