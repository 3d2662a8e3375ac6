# A new mount took the stores of one who had lost a lock with the old daemon

Rank 1. Breaks P45 and P46. Fixed. Found by an independent tester of the clients (a model).

**How it showed.** A daemon hung, and [the node was mounted again](remount-misses-a-lost-lock.md). The holder of a `flock` mapped a counter on the new mount, and then the old daemon was killed. The holder's `mkdir` gave `EIO`, but its store and `msync` overwrote its successor's saved counter, in 2 of 2 runs.

**Cause.** A store comes in nobody's name, so the fence judges each handle that can store. It did so at the open, and again only after the mount's own eviction.

**Fix.** It also judges all such handles when an earlier daemon has died. The thread that opened one may be gone by then, so it searches the node for the former holders, and asks which files they have open.
A holder can store and then close its lock's file without any request to the new mount. So the daemon does not wait for a write-back, but looks for such a death every 100 ms.

**Test.** `a_holder_cannot_store_into_what_it_had_mapped_on_the_next_mount_when_its_daemon_died` failed without the fix.

**Left,** by reading. A holder is missed if it closes its lock's file before that look, or if only mappings keep both files and their opener has ended.

**Cost.** While a replaced daemon runs, one system call every 100 ms, and at each fetch and write-back. At its death, one search through the node's descriptors. A bystander's stores fail too if a former holder has their file open, as after an eviction.
