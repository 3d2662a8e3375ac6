# A paused metadata server lost stores between sound mounts

Rank 1. Broke P11, P34. Fixed from level 4 on.

**How it showed.** A metadata server was paused for 4 s. Meanwhile one mount wrote a word and synced. Another mount's mapping still showed the old word, and its store of that value was lost with no error.

**Cause.** A mapper that spoke through the paused server needed over 2 s to find another way. A shard passed it over after 1 s, and a new leader listened for mappers for only 1 s.

**Fix.** The shard [logs its mappers](../file-uses.md), and passes none over. It repeats an invalidation until that is acknowledged.

**What failed.** Longer waits alone, in the study's trial.

**Test.** `pages_that_take_in_only_what_has_changed_are_right_when_a_write_returns_also_after_faults` now judges every write, also during the faults.

**Cost.** See [store-equal-to-an-old-page](store-equal-to-an-old-page.md). After the fix none of 192 stores in 16 pauses met an old page.
