# A wrong wall clock dropped kept files

Rank 1. Breaks P73 and P113. Fixed from level 5 on. Found by an independent tester of the core (a model).

**How it showed.** A metadata server's wall clock was set far ahead by libfaketime, and its kept files expired at once. The tester's script was lost. In a new one, with clocks a year ahead and then a year behind, none of 20 files came back. All do now.

**Cause.** A deletion was dated by one leader's wall clock, and judged by another reading of it, or by another leader's.

**Fix.** Each shard has a retention clock. Every log entry has its reading, and a leader adds only what its monotonic clock has counted. Expiry, giving way and `--since` go by that clock.

**Test.** `a_wrong_wall_clock_neither_shortens_nor_lengthens_the_time_of_kept_files`.

**Cost.** Once a project has kept deleted files, about ten bytes and one row written for each log entry. An idle shard with deletions logs an entry every 10 s. Time without a leader does not count, so files stay that much longer.

**Later.** The deletions of level 4 needed [a cure of their own](switch-clock.md).

**Rejected.** Having each leader wait out the whole time by itself, as weekly restarts would then keep files for ever. Comparing servers' wall clocks, as one time source can mislead all.
