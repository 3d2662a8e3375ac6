# `lstat` of a name gave no links, after the same thread's `rmdir`

Rank 3. Breaks P2. Fixed.

**How it showed.** Once, in `directories_that_other_mounts_move_and_replace_never_turn_stale`, and in no release. The cause is from
reading.

**Cause.** An `rmdir` was sent to walk again, and that second try ended in a lookup. The thread's next call was taken for a second
try too. So it was not sent back when its directory was removed under it, though its lookups had fetched no attributes.

**Fix.** Only a plain retry counts as a second try.

**Test.** `a_stat_walks_again_though_an_rmdir_before_it_has_had_a_second_try`, which fails without the fix. It plays the requests
to the daemon's code, with no kernel.

**Cost.** None.
