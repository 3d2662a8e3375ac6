# A lock that had nothing to do with a dead writer hid its loss

Rank 1. Breaks P96. Fixed. No release had it.

**How it showed.** An independent tester of the promises (a model) had a rank write without any lock, and killed its node. After the eviction another rank took a lock and called `fsync`, which succeeded without those bytes. It was enough to wait for a live rank's lock, to have been refused any lock earlier, or to take a shared `flock`.

**Cause.** [A dead holder's successor is spared its loss](fsync-hides-an-evicted-writer.md). The client took any lock of the whole file, and any lock after a refusal, for such a succession.

**Fix.** A shard's replicas remember the last 16,384 locks that ended with their sessions. A client that takes a lock and finds one unreported lost writer asks whether that one held a lock in the way. Only then does it forgive the loss. After two losses, or a restart of the leader, the sync reports it.

**What was left.** A dead client that had a delegation [counted as a holder](fsync-hides-a-dead-delegate.md).

**Test.** `a_lock_hides_no_evicted_writer_that_held_none`, `a_lock_that_was_refused_hides_an_evicted_writer_only_if_that_one_held_those_bytes`.
In `a_sync_tells_of_no_evicted_writer_once_the_file_has_been_emptied_or_its_lock_taken_over` the dead writer held no lock, which was the bug. It now holds one.

**Cost,** by counting. One request for a lock that follows an unreported loss, and under 1 MB for each replica.
