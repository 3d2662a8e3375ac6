# `fsync` succeeded after another writer's eviction

Rank 1. Breaks P13, P96. Fixed from level 5 on.

**How it showed.** An independent tester who tried suspected bugs (a model) found it. Two ranks wrote halves of a file, and one rank's node died. The other's `fsync` succeeded after 30 s, with half the file gone.

**Cause.** The shard deregistered an evicted writer like one that had closed the file, and kept no trace.

**Fix.** The record `LoseWriters` counts, in the file's attributes, each session that has ended with a write lock. A handle notes that count at its open, and its next sync gives `EIO` once if the count has risen. The count is logged, so it outlasts failovers.
A client leaves out its own sessions, whose losses it knows exactly. Before it ends its session on purpose, it deregisters its saved files.

**Who is not told.** A descriptor that is opened after the eviction; one that is opened behind the silent writer, and whose first write comes after the eviction; one whose node has emptied the file since; and one that has since got [a lock that the dead writer held](unrelated-lock-hides-a-dead-writer.md). Each starts from the file as it is. To fail those would fail every job that restarts, and every successor to a dead holder's lock.
The first form of that rule forgave too much, [after a stall](pause-at-the-open-hides-a-later-death.md) and [for a write-only open](write-only-rank-misses-a-dead-rank.md).

**Tried in vain.** A first form had the leader remember evicted sessions in memory, and failed only a sync that had waited. It missed a sync that began after the eviction, and any failover.

**Test.** `a_sync_fails_if_a_writer_that_it_waits_for_is_evicted`, `a_sync_fails_if_another_writer_was_evicted_since_the_open_whatever_came_between`. Against false alarms, `a_sync_tells_of_no_writer_that_has_saved_and_left` and `a_sync_tells_of_no_evicted_writer_once_the_file_has_been_emptied_or_its_lock_taken_over`.
The judges of the simulator and of `shoal-check` took any `EIO` on a sound client for a fault. They now accept it from a sync if another client made or wrote the same file and was then struck. Each such fault excuses one failure of a descriptor. The simulator asks a shard whether the session has ended; `shoal-check` requires that the fault began a session's lease earlier. An independent tester (a model) found their first form looser still.

**Cost,** by counting. No request. The shard cannot know whether a dead holder had anything unflushed, so the `EIO` also comes if that holder had synced and kept the file open.

**Since 0.6** [a descriptor that is opened before an eviction excuses no silent writer](../whom-to-tell.md), and a write-only open probes nobody.
