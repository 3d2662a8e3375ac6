# A user's waiting writes grew the daemon without bound

Rank 2. Breaks P53, P76. Fixed.

**How it showed.** 1,500 threads each wrote 1 MiB, and waited. The daemon grew by 1.6 GiB.

**Cause.** Each write's bytes were copied before anything was asked of a budget.

**Fix.** A user's writes have 256 MiB, which is charged before the copy. More waits in a nameless file in `/var/tmp`
(`fuse/src/backlog.rs`), up to 4 GiB. The daemon now grows by 327 MiB. To stop taking requests instead would stall all users, and
could deadlock; to refuse at once would fail honest jobs. Pages that the kernel writes back are not charged, since other writes
may wait for them and the kernel limits them.

**Test.** `writes_that_wait_take_only_so_much_of_the_daemons_memory_and_all_land`.

**Cost.** Over 256 writes of 1 MiB at once by one user pass through the local disk. Beyond 4 GiB, or with no room on that disk, a
write gives `ENOMEM`. One that finds no memory in 120 s gives `ETIMEDOUT`.
