# A preloaded program passed under a mount that had been renamed

Rank 1. Breaks P53, P58. Fixed.

**How it showed.** An independent tester of the clients (a model) gave a job its inputs by a read-only bind mount, and renamed that directory on another node. A preloaded program then deleted a file there, where a plain one got `EROFS`.

**Cause.** The daemon declined only the last names of mount points, and read those when the table of mounts changed. Another node's rename changes no table, and the table shows the old name until the kernel next looks the directory up.

**Fix.** The list of names is gone. If a thread has anything mounted within the file system, the daemon declines all its paths, as it already did for scans. To know mount points by inode was not tried: the table does not give their inodes.

**Test.** `no_call_passes_under_a_mount_whose_place_another_node_has_renamed`, which failed without the fix.

**Cost.** Such a thread gains nothing from the library. Nor does one in a `chroot` whose mounts' parents are out of its sight.
