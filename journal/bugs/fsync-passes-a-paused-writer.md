# `fsync` passed over a paused writer

Rank 1. Breaks P13, P96. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. `sync FILE` succeeded while the writer's node was paused. That node then died, and the file had 0 of 900 bytes.

**Cause.** A sync asked the other writers by a `stat`, which skips a silent writer unless the client has the file open for writing.

**Fix.** A sync asks again every 250 ms until the shard has skipped nobody. That needs no new message, so it works at level 4. [Another page](fsync-hides-an-evicted-writer.md) tells what happens if the writer is evicted.

**Not chosen.** `Query::Flush` waits at the shard, but needs the right to write.

**Test.** `a_readers_sync_waits_for_a_paused_writer`.

**Cost,** by counting. A read-only descriptor's `fsync` can wait 30 s, where it waited 1.5 s.
