# An owner could migrate and undelete through a read-only bind mount

Rank 4. Breaks P53. Fixed.

**How it showed.** [An independent check of pools](../pools.md) (a model) migrated a file through such a mount.

**Cause.** Those commands reach the daemon by `getxattr` and `ioctl`, which the kernel lets through a read-only mount.

**Fix.** The command first calls `removexattr`, which the kernel refuses there, and the daemon requires that call.

**Test.** `the_daemon_neither_migrates_nor_undeletes_through_a_read_only_bind_mount`. It fails on release 0.4, and without the daemon's check.

**Cost.** One more call for each step. The commands of 0.4 do not work on a new mount.
