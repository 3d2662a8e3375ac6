# A cached access time lags behind another node's read

Rank 4. Breaks P26. Fixed for a node that has only changed the file's attributes. Open for a node that has the file cached, as in release 0.5.

**How it showed.** In [a promise check](../results/promise-checks-0.6.md), one mount set a file's times, and another read the file. The first then showed the old access time for 0.15 to 0.53 s. Release 0.5 showed the new one at once.

**Cause.** [Access times recall no lock](../locks.md), so a client that has a file's attributes cached hears of a read with its next lease. Since 1d997de6, the reply to a change of attributes granted that lock.

**Fix.** That reply grants no lock again. To withhold it only where the access time is set would not do: every change of attributes moves the change time, and so makes the next read move the access time.

**Cost.** rsync makes [two more requests for each file](../lone-changes.md), as in release 0.5.

**Left.** A node that has the lock from a lookup, a `stat`, a create or a commit still lags, for less than a lease of 1 s. A purge is not misled, as the shard checks the times again at the removal. These cures were not built:

| cure | cost |
|---|---|
| Recall the lock at a read that moves the access time | Each first read of a checkpoint's file would wait for its writer, and for over a second if that node is silent. |
| Answer no `stat` from the cache while a read would move the access time | Each `stat` of a file that nobody has read since its last change would be a request. |

**Tests.** `a_client_that_has_set_attributes_sees_anothers_read_at_once`, which failed without the fix. `a_client_that_has_the_attributes_cached_sees_anothers_read_within_a_lease` checks the bound, and shows the lag as an expected failure.
