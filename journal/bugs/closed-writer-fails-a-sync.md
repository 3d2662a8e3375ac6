# A writer that has closed its file still fails another's sync

Rank 4 (model-labelled). Breaks P11. Open.

**How it showed.** Three of [the promise checks](../results/promise-checks-0.6.md) had it once each. To repeat it, write, sync and close a file, and kill that mount 0.5 s later. Another node's open and write wait 30 s, and its first `fsync` gives `EIO`. Nothing is lost.
With 7 s between the close and the kill, nothing waits or fails. Release 0.5 waits as long, and gives no error.

**Cause.** A close with nothing to commit sends nothing, and the client deregisters as a writer up to 5 s later. The shard so counts an evicted client as a lost writer. Since 0.6 [no descriptor excuses a silent writer](../whom-to-tell.md).

**Fix.** None was tried. A close that waited for the shard would cost a request, and one that only told it would narrow the window.

**Test.** `a_sync_tells_of_no_writer_that_has_synced_and_closed_just_before_its_death` is an expected failure in the simulator.
