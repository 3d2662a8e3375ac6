# A grace outlasted a clean-up

Rank 4. Breaks P56 and P109. Fixed from level 5 on. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** Late in a grace of 60 s, four users deleted everything and wrote their next checkpoints. All got `EDQUOT` 25 s later.

**Cause.** The quota master surveyed only by the clock, and missed a clean-up between two surveys.

**Fix.** A shard tells the master whose use has fallen. If such an account is in its grace, the master surveys at once.

**Test.** `a_short_clean_up_between_two_surveys_ends_a_grace`.

**Cost.** A shard names each account that frees anything, once between two surveys. While an account in its grace deletes, surveys are under way for a third of the time.

**Left.** A survey is still a sample. It [misses a clean-up](grace-outlasts-an-unseen-clean-up.md) that is undone within a few round trips, or while a shard has no leader.

**Rejected.** Adding up each shard's least use since the last survey. A job that writes a checkpoint on one shard, and then removes the last on another, would renew its grace for ever.
