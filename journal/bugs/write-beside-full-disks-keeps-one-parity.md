# A write that only two servers could take was confirmed

Rank 1. Breaks P13, P61. Fixed, and in 0.6 also for [a pool of two servers](two-servers-confirm-one-copy.md). Found by an independent tester who held a record against the promises (a model).

**How it showed.** Of six object servers three were full, and one was down. A job saved files. Then two other disks were lost, and the first server returned intact. The files gave `EIO` for good. No full disk is needed: with four servers in one rack, it was enough that the servers of the two other racks were down.

**Cause.** If no group had servers enough for the narrowest code, the writer left one fragment to repair. Until its server returned, the object survived one loss, where two are promised.

**Fix.** The writer waits for the servers. In 0.5 the error after 120 s was `EIO`, [which was a bug of its own](full-pool-stalls-beside-a-down-server.md).

The wait alone was not enough. A waiting writer tries the servers that the map calls down, and each attempt left a copy on those that were up. After 35 s their disks of 200 MiB were full, and the write gave `ENOSPC`. So such an attempt now sends nothing to the others until the doubtful server has stored its fragment.

**Test.** `a_write_beside_full_disks_waits_for_the_server_that_its_third_copy_needs` and `two_survivors_of_six_are_not_trusted_with_what_must_survive_two_losses`. `a_pool_is_full_only_if_no_group_would_have_room_with_its_servers_back` had required the weak write, and now requires the wait. `what_was_written_while_servers_were_paused_has_all_its_copies` had relied on it too.

**Cost.** A write with two parity fragments needs three servers of a group that are up and have room, where two were enough. So writes stop while a failure domain is down that has all but two of a pool's servers.
