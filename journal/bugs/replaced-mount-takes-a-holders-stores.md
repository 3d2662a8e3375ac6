# A new mount took the stores of one who had lost a lock with the old daemon

Rank 1. Breaks P45 and P46. Fixed in 0.6. Found by an independent tester of the clients (a model).

**Since 0.6,** with [the fence by user](../fence-by-user.md): the holder's user can open no file `O_RDWR` on the new mount, and the replaced daemon grants no more locks. The test is `a_holder_on_a_replaced_mount_cannot_open_a_file_for_mapping_on_the_next`. The rest of this page tells of release 0.5.

**How it showed.** A daemon hung, and [the node was mounted again](remount-misses-a-lost-lock.md). The holder of a `flock` mapped a counter on the new mount, and then the old daemon was killed. The holder's `mkdir` gave `EIO`, but its store and `msync` overwrote its successor's saved counter, in 2 of 2 runs.

**Cause.** A store comes in nobody's name, so the fence judges each handle that can store. It did so at the open, and again only after the mount's own eviction.

**Fix.** It also judges all such handles when an earlier daemon has died. The thread that opened one may be gone by then, so it searches the node for the former holders, and asks which files they have open.
A holder can store and then close its lock's file without any request to the new mount. So the daemon does not wait for a write-back, but looks for such a death every 100 ms.

**Test.** `a_holder_cannot_store_into_what_it_had_mapped_on_the_next_mount_when_its_daemon_died` failed without the fix.

**Left.** A former holder's store still lands if only a mapping keeps one of its two files, the lock's or the one that it stores into, and the thread that opened the latter has ended. The search goes by descriptors, and the opener can no longer be asked.
An independent tester of the newest fixes (a model) showed it in 2 of 2 runs, with an opener that was a thread or a daemon's parent: `mkdir` gave `EIO`, but `msync` succeeded and the successor's counter was overwritten. No cure has been tried.
The expected failure is `a_holder_cannot_store_after_its_daemons_death_into_what_an_ended_thread_has_mapped_and_closed`.
By reading, a holder is also missed if it closes its lock's file before the daemon's look.

**Cost.** While a replaced daemon runs, one system call every 100 ms, and at each fetch and write-back. At its death, one search through the node's descriptors, and one more for each fetch and write-back until all handles are judged. That [once took minutes](death-stalls-mappers.md). A bystander's stores fail too if a former holder has their file open, as after an eviction.
