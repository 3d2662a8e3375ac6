# With `squash_root`, a check could go by an old mode if nobody may read the top

Rank 3. Breaks P50. Fixed.

**How it showed.** As [stale-mode-race](stale-mode-race.md), with a top directory of mode 0733.

**Cause.** The daemon opens the top to reach an inode by its handle. It refused that to its own thread, as to any squashed root.

**Fix.** Its own threads may open any directory. They read none.

**Test.** `a_check_goes_by_the_latest_mode_though_a_squashed_root_may_not_read_the_top`.

**Cost.** None.
