# `inotify_add_watch` waited for a FIFO's reader

Rank 3. Fixed in 0.6, and in no release.

**How it showed.** In a crowd a program did `echo > fifo`, and waited for a reader. From then on `inotify_add_watch` of that directory hung. Without the crowd it returned.

**Cause.** A new watch waits until the handles of [early creates](../creates-side-by-side.md) that have failed are released, or it would hear of their closes. The kernel releases the handle of an `open`'s first try only when the call returns.

**Fix.** A failed create holds up a watch for 5 s at most. [The watcher may then hear of one close too many](unseen-watch-hears-of-a-failed-create.md).

**Test.** `a_watch_begins_though_an_open_of_a_crowd_waits_at_a_fifo`.
