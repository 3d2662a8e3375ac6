# A repair moved live directories into lost+found

Rank 1. Breaks P1 and P156. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. Beside renames that swapped ancestors, and with no fault, three repairs put eight directories into `/lost+found`.

**Cause.** A scan is no snapshot, so it saw `b` below `a`, and later `a` below `b`. The directories in between never changed, so three looks agreed, and the shard checked only their change times.

**Fix.** A cycle now counts as seen again only if none of its directories has changed. And the order `BreakCycle` rests on every parent on the way round, in one transaction, so no scan can move a sound directory.

**Test.** `two_looks_see_the_same_cycle_only_if_no_directory_in_it_has_changed`, and `a_shard_breaks_no_cycle_that_is_not_there`.

**Cost.** `fsck` keeps a time for each directory with subdirectories. The command of release 0.4 keeps the bug.
