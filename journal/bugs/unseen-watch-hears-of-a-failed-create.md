# A watch that the daemon cannot see hears of a create that fails

Rank 4. Open, and found by reading.

**Cause.** The kernel reports a create that was [answered early](../creates-side-by-side.md), even if the shard then refuses it. So the daemon answers none early where a watch may be, and sees a watch begin by its permission check.
`fcntl(F_NOTIFY)` makes no such check. The check of a `fanotify_mark` on a regular file is answered from the cache, without a look at the stack.
A new watch also waits [only 5 s](watch-waits-for-a-fifo.md) for the second try of an `open`, and then hears of the first try's close.

**Effect.** `dnotify` sends a needless signal, which names no file. `fanotify` reports an open and a close of a file that was never made. Marks by the mount's root or by any directory are seen.

**Fix.** None yet. A look at the stack for each cached `stat` would cure the second case, and double that call's cost.
