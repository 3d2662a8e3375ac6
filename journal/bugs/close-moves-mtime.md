# A `close` moved the modification time

Rank 2. Breaks P79. Fixed from level 4 on.

**How it showed.** A job wrote its result, the input was edited 2 s later, and the job closed the result after another 2 s. `make` found the result up to date.

**Cause.** A commit gave the file the time of its log entry.

**Fix.** The commit carries the age of its last write, which the client takes after its waits for objects, a pack and credit. The leader subtracts that from its own clock as the request arrives, and logs the result. So no client's clock is stored, and no wait at the shard counts. An entry without it applies as before.

Writers commit in any order. A commit whose last write is older than the file's time adds one nanosecond to that time, so that the time changes and does not go back. A time that `utimes` has set ahead gives way to the write's.

The change time stays that of the commit. Dated back, it could fall before a backup that had passed over a silent writer, and the next backup would miss the bytes. A purge goes by it too.

The time is late by the request's way to the leader. That includes its repeats in a failover, since every copy of a request is the same. Until the commit, the writer's own `stat` shows the write by its own clock.

**Test.** The stories in `testing/sim/src/mtimes.rs` and `crates/meta/shard/tests/stories/times.rs`.

**Cost.** No request and no sync. About 12 bytes in each commit and 17 in its log record. In 50 prompt closes on a busy machine the time moved by a median of 0.16 ms from what the writer's `fstat` had shown, and by 2.9 ms in release 0.3.
