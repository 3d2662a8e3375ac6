# With object servers out, each MiB of an io_uring write had its own 120 s

Rank 3. Breaks P7. Fixed. From the list of known bugs.

**How it showed.** Both of two object servers were paused, and 400 threads each wrote 16 MiB through io_uring. The longest call took 244 s.

**Cause.** The mount cannot tell where such a call ends and the next begins, so [the earlier cure](crowded-writes-wait-twice.md) timed each request by itself.

**Fix.** A request that goes on where its thread's last one ended inherits that one's start, unless the session has stored an object since. Without that exception, a long series of calls would have no time left when it first met an outage or a full disk.

**Test.** `a_crowd_of_writes_through_io_uring_ends_within_one_limit` failed without the fix.

**Cost.** In an outage, adjoining calls of 1 MiB or more share one limit. The test waits for two minutes. Requests still count singly while the mount stores objects in another pool, or if it cannot find the writing thread.
