# Mounts that mapped each other's files waited for each other

Rank 3. Breaks P48. Partly fixed.

**How it showed.** Each of three mounts wrote 4 MiB again and again, out of a mapping of the file that the next was writing. One write of each took over 10 s. Before the cure of [sendfile-misses-writes](sendfile-misses-writes.md), none of 3,104 took a second.
And of 300 calls of `fallocate` by three mounts that had the file mapped, 9 took about a second. The first write to a file that a paused mount had mapped took 2.1 s.

**Cause.** A long write keeps its lock while the kernel fetches the source of its next piece, and that fetch waited for the other mount's long write. After 10 s both counted as ended.
A kernel takes no size from a `stat` during its own `fallocate`, so two that both lacked a third's size waited out the lease. A paused mount was waited for twice: for its cache lock, and for its pages.

**Fix.** From level 3 on a fetch asks no writer, and goes by the latest commit: beside another mount's pages each write is committed before it returns. Only the first fetch waits for writers.
A mount whose `fallocate` waits for others [acknowledges without the size](resizing-mappers-deadlock.md). And a mount that is a lease late already is waited for only until the writer's whole call has taken a lease.

The first wait is still there below level 3, for pages that are not yet fetched. It is also there if the source has stores to write back into the bytes that the other mount is writing:
the kernel holds a page that it drops until it is written back (`fuse_launder_folio`). With three programs on each of two mounts, 4 of 12 writes took over 9 s. With one on each, none of 275 took a second.

**Two attempts** at that were built and taken out. Each ended the wait, and each gave a wrong answer instead: a mapping showed old bytes after another mount's `write` and `fsync` had returned.
A writer then waited only a lease for a mapper's drop, and both put that drop off. It now [waits until the drop is done](../file-uses.md), so both may be worth another try. The load was three programs on each of two mounts for 25 s, in which 12 of 44 writes took over 9 s without either.

1. *Write the stores back first,* which locks no page, and only then drop. None of 693 writes took 9 s. But with 32 or 256 MiB of stores elsewhere in the mapping, the changed page stayed old in 7 of 7 tries, for 4 s to 30 s.
   Without the change it was new in 3 of 3. That did not grow with the stores, and why it was so long was not found: the flush opens the file, and an open itself drops old pages. So it may be this build's fault, and not the idea's.
   By reading, a store between the flush and the drop would also bring the wait back.
2. *Keep a mount's drops and its long writes apart,* by a lock that a long write takes before its write lock. None of 1,050 writes took a second. But a drop then waits for whatever a long write waits for.
   While one waited for a paused third mount, a mapping of another file stayed old for 3.5 s, until that mount went on. Without the change it was new.

**A flush of only the changed pages** before they are dropped or patched came with [the twin](../twins.md). It narrows the race, and does not close it: a store's fault holds its page while that is written back (`fuse_page_mkwrite`).
On a busy machine, 10 of 18 writes took over 9 s on release 0.3, 6 of 148 with a flush and a drop, and 0 of 632 with a flush and a patch. The same load by threads of one process still met the wait, in one run of one.

Not built: a daemon that takes in all of a long write, up to 2 GiB, before it takes the lock.

**Test.** `a_fetch_of_pages_waits_for_no_long_write_and_shows_no_part_of_it`, `mounts_that_write_out_of_mappings_of_each_others_files_do_not_wait_for_each_other`,
`a_writers_first_page_waits_for_what_a_silent_mount_has_written`, `mounts_that_map_a_file_do_not_wait_for_each_other_as_they_allocate` and `a_call_that_has_waited_for_a_silent_mappers_locks_does_not_wait_again_for_its_pages`.
`writes_out_of_dirty_mappings_of_each_others_files_do_not_wait_for_each_other` is an expected failure that stages the wait that is left, by a paused mount and a look at each thread's stack, and `benchmarks/crossing-mappers.py` measures it.
The stores' faults are in processes of their own. A fault that waits keeps its process's memory map locked, so in the test's process it held up the start of the next thread until the first write gave up, and the bug often did not show.
The test goes by the daemons' warning that a write has stalled, and counts it only if it came after all was in place.
In that staging both nodes store into bytes that the other is writing. A store was then [refused](store-over-fresh-write-gives-eio.md) now and then, and in 2 of 9 rounds its program died of `SIGBUS`.

**Cost.** A fetch does not show what a mount of release 0.2 has yet to commit, until a `stat` or `fsync`. `Announce` has one more field.
