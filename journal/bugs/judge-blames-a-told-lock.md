# The simulator's judge failed a lock that was told of a refused write

Rank 3. Breaks no promise. Fixed.

**How it showed.** At 816c2366, seed 7020309 was not linearizable: a `flock` gave `EIO` after 6 ms, while metadata disks were full.

**Cause.** The same client's write to that file got `ENOSPC` between the `flock`'s open and its lock. [Every handle that is open by then is told](failed-write-reads-old.md), and its locks give `EIO`. The judge did not know that rule.

**Fix.** It accepts `EIO` from a lock only if a write of the same client to the same file overlapped it, and was rightly refused for full disks.

**Test.** `a_lock_may_fail_only_beside_its_own_clients_refused_write_to_its_file`, and that seed on that commit.

**Cost.** None.
