# A wrong wall clock dropped the files that level 4 had kept

Rank 1. Breaks P73 and P113. Fixed.

**How it showed.** The developer of [the retention clock](wrong-wall-clock-drops-kept-files.md) (a model) listed it as left. The test shows it, before the switch to level 5 and after it.

**Cause.** Level 4 dates deletions by the wall clock, and the retention clock started from that clock too.

**Fix.** No deletion expires before a whole retention time has been counted by monotonic clocks: at level 5 since the retention clock began, and at level 4 since the leader began or its wall clock last jumped. The retention clock starts after every stored date, so a clock that is behind keeps no file for longer. `--since` takes the dates of level 4 by the wall clock.

To start the clock at the latest deletion's date was rejected, since that date may be the wrong one.

**Test.** `files_that_level_4_has_kept_get_their_whole_time_whatever_the_wall_clock_says`.

**Cost.** Files that are kept at the switch stay for up to twice their time. At level 4 a shard whose leaders change sooner than the retention time frees kept files only on full disks.
