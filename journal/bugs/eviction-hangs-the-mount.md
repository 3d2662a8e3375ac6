# A mount hung after its eviction

Rank 3. Breaks P44. Fixed in 0.6 for lock calls and writes. Suspected for a scan whose reader has stopped.

**How it showed.** `sqlite_loses_no_committed_row_to_evictions_at_no_special_moment` failed in 11 runs of 73, at loads of 120 to 400 on 32 cores. After an eviction every call on the mount waited, the managers knew no new session of it, and it logged nothing more. We first suspected [a change to `fsync`](sync-misses-a-lost-lock.md#a-sole-writer), but 4 of those failures were among 24 runs of a build without it.

**Cause.** The first call that finds its session ended opens the next, and holds a mutex meanwhile. `Client::change_if` stops a fenced user's change when the session ends, drops it, and asks the shards whether they have heard. But lock calls and writes gave it their futures by `pin!`, so it dropped only a reference. If the session had ended during that future's last poll, the future had the mutex, or a place in its line, and was never polled again. Its own caller then waited for that mutex. Writes have been passed so since before release 0.5, and lock calls since f8eec60e.

**Fix.** Both are boxed, which costs a write one allocation. That was not timed.

**Test.** With the fix, that test passed 70 runs of 70, at loads of 300 to 580. No test stages the race, which takes two threads. A build that was patched to poll the change once after the session's end hung in 2 runs of 2 with `pin!`, and in none of 8 with the box.

**Left.** A `Scan` polls its rounds only while its reader takes pages. By reading, a round can be left with the mutex in the same way, until the reader goes on or ends. Six `shoal find`s whose readers stopped at an eviction did not show that in 44 rounds. To open the session in a task of its own would end this kind of bug, and was not built.
