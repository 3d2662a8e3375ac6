# A spill gave `ENOSPC` while the other pool's servers restarted

Rank 2. Breaks P11, P120. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** The pool `flash` was full, and the servers of `disk` restarted. 12 of 92 saves gave `ENOSPC`, with gigabytes free.

**Cause.** Any failure to place an object in the other pools counted as a lack of room.

**Fix.** Too few servers there make the write wait, as they do in its own pool.

**Test.** The simulator's `a_spill_waits_for_servers_that_are_down`.

**Cost.** Such a write waits for up to 120 s, and then gives `EIO`.
