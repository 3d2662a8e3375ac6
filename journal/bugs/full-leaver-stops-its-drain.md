# A drain never ended if the leaving server's own disk was full

Rank 4. Breaks P146. Fixed before any release had it. Found by an independent tester who held a record against the promises (a model).

**How it showed.** Two of eight object servers were drained, and another program had filled the disk of one. The six others were 3% full. The [narrowing](../narrowing.md) never ended, and `status` asked for room.

**Cause.** A server takes its own disk for a sample of the pool's, both to decide whether it rewrites and to pace that. But a server that leaves writes to the others.

**Fix.** A draining server rewrites however full its disk is, and paces itself as if it had at least a hundredth of a disk. The managers check the others' room before a narrowing begins, and a full disk among those still stops the rewrites.

**Test.** `a_drain_narrows_the_files_though_the_disk_of_a_server_that_leaves_is_full`.

**Cost.** A draining server goes on until a disk that stays is full, where those servers stop with a twentieth of their room left. [A full disk that stays](one-full-disk-stops-rewrites.md) was another bug. Since its fix, a draining server leaves that twentieth too.
