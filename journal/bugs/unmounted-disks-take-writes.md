# A server wrote into the mount point of its unmounted disk

Rank 1. Breaks P13, P140. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** Four of six object disks were unmounted with `umount -l` under their servers, while a job saved files. The servers were then stopped, given their disks, and started. 40 of 67 synced files gave `EIO`.

**Cause.** Servers opened their files by the configured path. So new log files landed in the bare mount point until the next probe, up to 10 s later, and the disk hid them once it was mounted. Managers and metadata servers went by path too: for the Raft log, RocksDB, the pledges and the saved map.

**Fix.** Every role reaches its directory through the handle that it opened at its start (`shoal_datadir::Anchor`). An object server's probe also fails if the configured path no longer leads there.

**Test.** `nothing_lands_in_the_mount_point_of_a_disk_that_was_unmounted_under_its_server`, with a server of each role.

**Cost.** Servers need `/proc`, and errors of RocksDB name paths under `/proc/self/fd`. A manager or metadata server goes on writing to its detached disk, and does not report that.

**Not chosen.** `openat` would be plainer, but RocksDB and raft-engine take only paths. A check of the path before each write leaves a race.
