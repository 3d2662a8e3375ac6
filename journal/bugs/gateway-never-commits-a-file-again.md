# After one loss, a gateway failed every later commit of that file

Rank 3. Breaks P7. Fixed.

**How it showed.** An independent tester of the newest fixes (a model) had a gateway's mount evicted while an NFS client had uncommitted writes. For 240 s, 25 of 25 new NFS clients then got `EIO` from `fsync` of that file. No confirmed data was lost.

**Cause.** A writable descriptor that was open at a loss fails until it is closed. Ganesha's `vfs_commit2` syncs through one descriptor for all clients, which no client's close ends.

**Fix.** A descriptor that was opened by handle and has never written has lost nothing. Its sync goes on as that of one which is opened now, and fails once for a loss that is on record.

**What is left.** By reading, Ganesha also writes through that descriptor for NFSv3, so that it still fails until it is closed.

**Test.** `a_gateways_idle_descriptor_tells_of_a_loss_once_and_then_syncs_again`.

**Cost,** by counting. The mount must know how each writable descriptor was opened. That is one read of `/proc/PID/syscall` for each such open of an existing file.
