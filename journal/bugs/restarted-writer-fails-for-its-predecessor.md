# A restarted job's `fsync` failed for its dead predecessor

Rank 2. Breaks P11. Fixed. No release had it.

**How it showed.** An independent tester of the new fixes (a model) opened a dead node's log with `O_WRONLY` just before its eviction. All 5 such successors got `EIO` from `fsync`, though the logs were whole.

**Cause.** [A cure had that open ask the writers](write-only-rank-misses-a-dead-rank.md). An eviction ended its wait, so it took no writer for silent, but had counted the lost ones before.

**Fix.** Counting them after the wait cured it. The whole question was then taken out.

**Test.** `a_successor_that_empties_its_file_is_told_of_no_dead_writer` has taken the place of the test that failed without the fix.

**Cost.** None.

**Since 0.6** [a descriptor that is opened before an eviction excuses no silent writer](../whom-to-tell.md), and a write-only open probes nobody.
