# The simulator's judge dropped the right order for one with more holes

Rank 4. Breaks no promise. Fixed. Found by a run of new seeds.

**How it showed.** Seed 5041096 gave no verdict in 25 minutes. Its calls had ended within half a minute.

**Cause.** An append raced with a write beyond the file's end, and came first. [The narrowed search](judge-searches-for-ever.md) keeps the orders that have the most blocks which are read later. It counted holes, which match those of any file. So it kept only the other order, and began again ever wider.

**Fix.** Holes count for nothing. Only a search that has left nothing out can fail a history, as before. The search now logs each new beginning, with the call that it could not explain.

**Test.** `the_first_search_keeps_an_append_that_comes_before_a_write_which_leaves_a_hole` failed without the fix.

**Cost.** None.
