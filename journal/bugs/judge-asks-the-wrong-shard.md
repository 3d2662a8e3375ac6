# The simulator's judge missed an eviction by one shard

Rank 4. Breaks no promise. Fixed. Found by a run of new seeds.

**How it showed.** Seed 4041106 failed with "no writer was lost before" a sync that had given `EIO`.

**Cause.** The sync was right. A writer had been killed, and the file's shard had evicted it at 54.7 s. The managers had had elections, and evicted it only at 61.4 s. The judge asked the root's shard, and waited 3 s from 55.4 s.

**Fix.** The judge asks the shard of the file whose sync has failed. Each failure still takes an ended session of its own.

**Test.** `the_seeds_that_once_failed_pass` has that seed, and failed without the fix.

**That fix was too loose,** as an independent reader (a model) found: it excused an `EIO` if the file's shard alone had wrongly evicted a writer.
In 0.6 the root's shard must end the session too. If it takes more than the judge's 3 s, the writer must also have been dead for the whole time of an eviction before the sync failed.
