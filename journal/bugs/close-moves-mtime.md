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

**Independent check.** `make`, git, rsync, `cp -a`, `tar -x` and vim worked, and a mount's clock that was 20 s off either way left the committed time right. Of 150 pairs of files that were written and closed one after the other, none had its times out of order. It found three things that ext4 does not do:

- Two files were written back to back and then both closed. In 3 of 150 pairs the first had the later time, as its commit was longer on its way. `make` would build once too often. Release 0.3 went by the order of the closes.
- `tar` says "file changed as we read it" if a file's earlier writes from tar's own node are committed while it reads. The change time moves then, as it always has. NFS commits before each `stat`, which would cost a sync for every `fstat` after a write.
- On a node whose clock is behind, the writer's own `stat` may show no new time until the commit.
