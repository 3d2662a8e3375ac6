# An outage of one pool dropped all kept files

Rank 1. Breaks P113. Fixed. Found by an independent tester of suspected bugs (a model).

**How it showed.** The pool `flash` was full, and the pool `disk` was down for 25 s while one write waited to spill. None of 10 kept files on `disk` came back.

**Cause.** The writer took a pool that was down for one that was full, and the shards took its word.

**Fix.** As for [the migration](migration-drops-all-kept-files.md). A server that is down does not count as full.

**Test.** `kept_files_outlast_a_migration_into_a_full_pool_and_an_outage_of_their_own`, and `no_file_gives_way_on_a_writers_word_alone`.

**Cost.** None beyond that fix's.
