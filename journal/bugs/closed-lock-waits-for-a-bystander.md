# A closed file stayed locked while a bystander's stores were saved

Rank 2. Breaks P43. Fixed, and never released. The case at level 4 is gone in release 0.6, which does not serve that level.

**How it showed.** An independent tester of this release's fixes (a model) found it. Beside a program that kept storing into 64 MiB, a closed file's `flock` gave `EAGAIN` on another node, 6 of 8 times.

**Cause.** [The fix for lock files](lock-file-misses-stores.md) saved the node's stores again in the background, before the lock ended.

**Fix.** The `close` commits the stores. The release does so again only if the locked file itself has pages, since a mapping may then have kept the lock. In that case the lock could still end late, until [others learned to wait for it](untouched-mapping-passes-on-no-stores.md).

**Test.** `a_closed_files_lock_is_not_refused_while_a_bystanders_stores_are_saved`.

**Cost.** The `close` waits for that commit.

## The twin's release came late

**How it showed.** The test failed once in a full run, at a load of 280 on 32 cores. A script like it was then refused in 7 of 567 rounds, as often before the second redesigns of 0.6 as after them.

**Cause.** A lock was marked as ending only at its handle's second release. The twin's release queues behind the kernel's write-backs of the bystander's pages. The daemon's log of three refusals shows it 250 to 360 ms after the descriptor's, behind 43 to 58 writes.

**Fix.** On a node that may have dirty pages, the descriptor's release marks the locks, and waits for the twin's queue. If the twin's release was not in it, a mapping keeps the locks, and the mark is cleared.

**Check,** by hand. With `strace` delaying each read of the twin's requests by 0.4 s, 13 of 13 rounds were refused before the fix, and none of 10 after it. No test forces that order.

**Left.** The descriptor's release, and the mark, must still reach the shard within 250 ms.
