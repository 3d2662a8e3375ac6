# A sync succeeded though another node's commit was refused

Rank 1. Breaks P96. Open.

**How it showed.** An independent tester that kept a record (a model) had one node write and another call `fsync`. The writer's commit failed for full disks, a full quota or a cut link. The `fsync` succeeded in 12 of 12 such cases, without those bytes. The writer's own `fsync` does fail.

**Cause.** A sync learns of others' losses from the file's count of lost writers, which [only an eviction raises](fsync-hides-an-evicted-writer.md).

**Left to try.** A client that drops writes tells the shard before it gives its write lock up, and the shard counts it as lost. No cure has been tried.

**Test.** `a_sync_fails_if_the_commit_that_it_asks_of_another_node_is_refused`, an expected failure.
