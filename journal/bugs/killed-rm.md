# A killed `shoal rm` could remove a file that was saved after its end

Rank 1. Breaks P13. Fixed.

**How it showed.** By a reading of the code (by a model), after [a killed program's unlink](killed-program-unlinks-later.md) had done so. The test shows that the daemon carried out an order while nothing kept its program.

**Cause.** The command waited for each batch on a socket. `SIGKILL` ends that wait, but not the daemon's.

**Fix.** The socket only takes the order. The daemon carries it out within a `getxattr` of the same thread, and the kernel keeps a killed thread until that is answered. An undelete had run ahead of its command too, and now works only within the command's calls.
A purge still goes by the socket alone: a shard lets it take only a file that nobody has touched for 45 s.

Plain `unlink` calls were the simpler cure, but allow one removal at a time in each directory. An `ioctl` with the names would have needed a second copy of the socket's checks of rights and mounts.

**Test.** `a_removal_is_carried_out_only_while_its_program_waits_in_the_kernel`.

**Cost.** One more system call for each batch. In an outage a killed command ends only with its batches. The command of 0.4 goes through the kernel on a new mount.
