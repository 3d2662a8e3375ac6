# After one loss, a gateway fails every later commit of that file

Rank 3. Breaks P7. Open.

**How it showed.** An independent tester of the newest fixes (a model) had a gateway's mount evicted while an NFS client had uncommitted writes. For 240 s, 25 of 25 new NFS clients then got `EIO` from `fsync` of that file. No confirmed data was lost.

**Cause,** by reading. A writable descriptor that was open at a loss fails until it is closed. Ganesha seems to commit through one that it caches, and that no client's close ends.

**Fix.** None is in this release. A descriptor by handle that has never written could report a loss only once.

**Test.** None.
