# Some calls succeed on a descriptor that has lost a lock or writes

Rank 4. Breaks P45. Open. No data is lost.

Thirteen kinds of call were each made as a paused mount woke from its eviction, on descriptors in six states. Since [the fix of `fsync`](sync-misses-a-lost-lock.md), all give `EIO` but these, which succeeded 4 times of 4:

| call | cause |
|---|---|
| `close` of a descriptor that had a `flock` and no unflushed write, before the mount has heard | It asks nobody. What the program had done under the lock has landed, or fails on its own descriptor. |
| `fchmod`, `futimens` and `fsetxattr` on a descriptor that has lost writes and no lock, also once the mount has heard | The kernel names no descriptor in those requests. The change is made, and the descriptor's `fsync` or `close` still fails. |

No cure was tried, and there is no expected failure.
