# One refused write made `truncate`, `chmod` and new descriptors fail

Rank 2. Breaks P56. Fixed.

**How it showed.** While a job kept its log open after `EDQUOT`, all three gave `EDQUOT` on that node, even with the quota empty.

**Cause.** The error stayed with the inode until its last writer had closed it.

**Fix.** An open, a change of attributes or the next tick counts the loss against the handles that are open, gives up the write lock, and
drops the failed writes. The file then takes writes again.

**Test.** `a_refused_commit_spares_truncations_and_later_handles`, and `shoal-check lost-writes`.

**Cost.** Such an open waits until the failed writes' uploads have ended.
