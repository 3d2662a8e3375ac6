# An orphaned job that polled the locked file was not fenced

Rank 2. Breaks P45. Fixed; wholly in 0.6. Found by an independent tester of the clients' fixes (a model).

**Since 0.6,** with [the fence by user](../fence-by-user.md): no search is left to miss a descriptor. `a_job_is_fenced_while_the_lost_lock_is_on_its_way_through_a_socket` tests one that moves. The rest of this page tells of release 0.5.

**How it showed.** One thread of an evicted job opened and closed the locked file every millisecond. Another saved 89 to 296 of 300 guarded writes.

**Cause.** The fence compared the number of a process's open files with that of the sound handles which it had opened. It took handles in mid-open or mid-close for sound ones, and could then remember the job as a stranger.

| cure | outcome |
|---|---|
| Count with more care, and remember no stranger | Not built. No request tells when a descriptor is installed or removed, so single writes would still pass. |
| Fence everybody who has the file open | Not built. One process with a lost lock would shut its whole node out of that database or lock file, against P44. |
| **Ask each descriptor for its handle** | Chosen. |

**Fix.** The daemon copies each of the process's descriptors of the file by `pidfd_getfd`, and sends itself an `ioctl` through the copy. The request names the handle. The count and the memory of strangers are gone.
The daemon passes over the flush that its own close of a copy sends, so it takes none of the program's errors. A process whose descriptors cannot be asked [within 10 s of its turn](bystander-with-many-files.md) gets `EIO`.

A first draft kept the copies in the daemon's table of descriptors. By reading, a daemon that was killed then could wait for its own flush. So each look has a thread with a table of its own.

**Test.** `a_job_is_fenced_that_keeps_opening_and_closing_the_locked_file` made 293 of 300 changes without the fix. `a_job_that_polls_the_locked_file_is_spared_until_it_is_sent_the_lost_lock` failed too.

**Left,** by reading. The look is not atomic, so it can miss a descriptor that another thread moves to another number just then.

**Cost.** While a lost lock is open on a mount, each change there starts a thread and reads its caller's descriptors. Each descriptor of the locked file takes two more requests.
