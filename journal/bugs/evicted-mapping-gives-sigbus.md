# A store into a mapping from before an eviction killed its program

Rank 2. Breaks P47. Fixed.

**How it showed.** A program mapped a file under a `flock`, and its mount was evicted. Another mount changed the file. The program's next store gave `SIGBUS`, in 16 of 16 runs. Up to 9a0255e the store was dropped, and `msync` gave `EIO`.

**Cause.** It came with the cure of [sendfile-misses-writes](sendfile-misses-writes.md). The daemon dropped the changed page unasked, and a descriptor that has lost its lock fetches none.

**Fix.** Nothing is dropped unasked while such a descriptor is open to read and write.

A page that it never had still gives `SIGBUS`, as it always has, and so does one that an `open`, `stat`, `fsync` or lock on its node has dropped since (P37).
That is the only error that a mapping has (P45). To serve the page would mix the successor's bytes with those from under the lock, and tell nobody.

**Test.** `an_evicted_holder_keeps_its_pages_until_msync_has_told_it`.

**Cost.** Until that descriptor is closed, other programs' pages of the file on that node are only as new as their last `open`, `stat`, `fsync` or lock.
