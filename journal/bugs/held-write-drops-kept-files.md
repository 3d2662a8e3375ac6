# A write that an outage had held up dropped all kept files

Rank 1. Breaks P113 and P118. Fixed. Found by a reviewer of the code (a model), by reading. No run showed it, and it was in no release.

**Cause.** With [cuts by owner](../undelete.md#giving-way), a writer said for how long it had been refused, and at 60 s all shards dropped all kept files. An outage could make up those 60 s.

**Fix.** The cuts and their last resort were taken out. A writer no longer names a time, and [its word alone drops nothing](migration-drops-all-kept-files.md).

**Test.** `no_file_gives_way_on_a_writers_word_alone`.

**Cost.** One user who writes and deletes enough can again end the keeping of others' files in the same pool, as in release 0.4.
