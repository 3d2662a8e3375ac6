# A sync succeeded though another node's commit was refused

Rank 1. Breaks P96. Fixed from level 5 on.

**How it showed.** An independent tester that kept a record (a model) had one node write and another call `fsync`. The writer's commit failed for full disks, a full quota or a cut link. The `fsync` succeeded in 12 of 12 such cases, without those bytes. The writer's own `fsync` did fail.

**Cause.** A sync learns of others' losses from the file's count of lost writers, which [only an eviction raised](fsync-hides-an-evicted-writer.md).

**Fix.** A client that drops writes gives its write lock up by `Query::ReportLoss`, whose record raises that count. Releases can be lost or overtaken. So until the shard has answered, the client releases nothing of that file, and asks for no new lock on it.

A count alone would miss `sync FILE`, whose own open asks for the commit, and so comes after the loss. So the record also marks the loss as untold, and a descriptor that is opened then reports it too. The first sync or close to report it, on any node, takes the mark away.

**What is left.** A mount of release 0.4 [reports no loss](fsync-hides-an-old-mounts-loss.md) to the shard. Stores into another node's mapping that were refused on their way out of its kernel are not counted.

**Test.** `a_sync_fails_if_the_commit_that_it_asks_of_another_node_is_refused`, which was the expected failure, and the stories in `testing/sim/src/syncs/refused.rs`.

**Cost,** by counting. Two requests and two log records for each loss. The call that reports a loss waits up to 2 s for the second. Without a loss, nothing.
