# A store into a mapping from before an eviction kills its program

Rank 2. Breaks P47. Open.

**How it showed.** A program mapped a file under a `flock`, and its mount was evicted. Another mount changed the file. The program's next store gave `SIGBUS`, in 16 of 16 runs. Up to 9a0255e the store was dropped, and `msync` gave `EIO`.

**Cause.** Not traced. It is there from f4d7d1b5 on. Probably the daemon, which [now drops old pages unasked](sendfile-misses-writes.md), has dropped this one, and the evicted handle cannot fetch it again. It does not show if another program has mapped the file since.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
