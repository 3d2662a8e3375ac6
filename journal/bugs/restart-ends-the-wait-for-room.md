# A failover ended a write's wait for the room of kept files

Rank 2. Breaks P11 and P118. Fixed. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** A write waited for the room of files that had just been deleted. A metadata server was killed after 20 s, and the write gave `ENOSPC` a second later. At 78 s the disks were empty.

**Cause.** Only the leader's memory said that expired files still took room. A new leader found no deletions, and answered that no room would come. It also began their grace period of 45 s afresh.

**Fix.** A new leader of a shard that has had deletions says for 60 s that room may come. If it has found unlinked files and room is needed, it asks the clients which unlinked files they have open, and frees the others at once, unless [a reader may just have been evicted](census-reaps-held-file.md). The writer waits for as long as a shard says so, up to the 120 s of any call.

**Test.** `a_failover_neither_ends_a_writers_wait_nor_doubles_it`.

**Cost.** For a minute after a failover, a write to disks that live files have filled waits before it gives `ENOSPC`.
