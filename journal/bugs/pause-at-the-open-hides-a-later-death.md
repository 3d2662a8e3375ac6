# A stall at an open makes a sync hide a later death

Rank 1. Breaks P96. Open.

**How it showed.** An independent tester of the new fixes (a model) stalled a file's writer for 2 s while a rank opened the file. Later a writer's node died. The rank then made its first write, and its `fsync` succeeded with 6,000 of 9,000 bytes in the file.

**Cause.** A descriptor that was opened behind a silent writer [forgives all losses up to its first write](fsync-hides-an-evicted-writer.md), whoever had them and however much later.

**Left to try.** Keep the silent writers' sessions, and forgive only those. No cure has been tried.

**Test.** `a_sync_tells_of_a_writer_that_stalled_at_its_open_and_died_much_later`, an expected failure.
