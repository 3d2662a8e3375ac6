# A stall at an open made a sync hide a later death

Rank 1. Breaks P96. Fixed. No release had it.

**How it showed.** An independent tester of the new fixes (a model) stalled a file's writer for 2 s while a rank opened the file. Later a writer's node died. The rank then made its first write, and its `fsync` succeeded with 6,000 of 9,000 bytes in the file.

**Cause.** A descriptor that was opened behind a silent writer [forgave all losses up to its first write](fsync-hides-an-evicted-writer.md), whoever had them and however much later.

**Fix.** Such an open leaves `Query::AwaitEvictions` with the shard, which answers when those writers have all ended, or when one has spoken. Only in the first case does the descriptor forgive anything, and then no more losses than there were silent writers. A writer's strikes are logged, so the answer outlasts a failover.

**Not chosen.** To remember the silent sessions is not enough, as the same session may wake, write and die. To forgive nobody would fail every job that restarts within 30 s of a node's death.

**Test.** `a_sync_tells_of_a_writer_that_stalled_at_its_open_and_died_later`, whose first case was the expected failure.

**Cost,** by counting. One waiting request for each shard on which a client opens a silent writer's files to write.

**Since 0.6** [a descriptor that is opened before an eviction excuses no silent writer](../whom-to-tell.md), and a write-only open probes nobody.
