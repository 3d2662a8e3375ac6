# A sync hides a writer that was cut off before the open

Rank 1. Breaks P96. Fixed. Found by a developer (a model) by reading, and then shown in the simulator.

**How it showed.** A writer was cut off, another node opened the file, and the writer went on writing under its write lock. The other node's first write waited out the eviction. Its `fsync` then succeeded without the first writer's bytes. Nothing has confirmed those bytes to their writer, whose own descriptors report the loss.

**Cause.** A writer that is silent from an open until its eviction [passes for a dead predecessor](write-only-rank-misses-a-dead-rank.md).

**Fix.** [A sync excuses no silent writer](../whom-to-tell.md). The shard and the opener get the same messages from a dead node as from one that is cut off: none. So the cure also fails the first `fsync` of a job that restarts within 30 s of a node's death, unless it empties its file.
A cure on the writer's side would have each `write` wait for a lease from its shard. That was not tried.

**Test.** `a_sync_tells_of_a_writer_that_was_cut_off_before_its_open_and_wrote_after_it` was the expected failure.
