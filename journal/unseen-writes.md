# Where a write of unknown length ends

**In force.** Some cases under "What is left" are [now refused](callers-in-doubt.md).

**Problem.** The kernel cuts a write into requests of 1 MiB, and marks none as the last. The daemon [reads the length from the caller's registers](bugs/large-write-in-part.md), but io_uring and 32-bit programs show none.
Each of their requests was a write of its own. Another thread's `close` committed 2 MiB of an io_uring write of 64 MiB, and two overlapping writes mixed.

**Design.** An unseen request that may have been cut begins an *open-ended* long write. That takes the write lock from its offset to the end of the file, so no later piece waits for another node. It ends at the first of these:

| sign | why it is needed |
|---|---|
| A short request, or the thread's request for other bytes | It is free. |
| The *barrier*: the daemon removes an attribute that no file has. That call takes the inode's lock alone, so its request comes between writes. | One call of a stream begins where the last ended, and the thread is hardly ever seen outside. |
| The thread's kernel stack shows no write, or it has run for 100 ms since its last request. | An `fsync`, a truncation or a second write waits with the inode's lock held, so no barrier can pass. |

The barrier is sent only once somebody waits, so an undisturbed stream is one long write, and pays for one look.

**Options.**

- The study's barrier was an `lseek`. That takes an open, which breaks leases. `removexattr` takes the same lock through an `O_PATH` descriptor.
- The barrier alone would deadlock on a plain write and `fsync`, until the limit of 10 s. That follows from the kernel's source, and was not built.
- The first form took any `fuse_file_write_iter` on the stack for the old write. But a thread that waits for the inode's lock is in its next. Three fio jobs on two mounts then took 22 s to over 90 s in place of 1.5 s. Now the stack must show `fuse_direct_io`.
- To claim the rest of the file on the node too would run its ranks one at a time. So there the claim grows piece by piece, and a write waits only for one that lies ahead of it.

**Cost.** Seconds for writes through io_uring, by development builds on a very busy machine, in three or four runs each:

| | release 0.3 | now |
|---|---|---|
| 3,000 of 4 KiB | 0.39 to 0.74 | 0.96 to 1.87 |
| 100 of 1 MiB | 0.13 to 0.33 | 0.10 to 0.14 |
| 30 of 1 MiB, each with `fsync` | 0.16 to 0.38 | 0.18 to 0.38 |
| Four slices of 50 MiB on one mount | 0.22 to 0.53 | 0.25 to 0.28 |
| Two slices of 100 MiB on two mounts | 0.14 to 0.34 | 0.48 to 0.57 |

Small writes also took about twice as long. Each at the end of the file now passes the append check, but the cause was not isolated. In the last row the lock of the lower slice recalls the writer of the upper one, which commits. More than two nodes were not measured.

**An independent check** had three mounts make 326 overlapping writes of 3 MiB through io_uring, between truncations, while two servers were killed and a mount was evicted. No size or read showed a part of one.
fio on four mounts wrote one file through io_uring and libaio in ten ways, with no error. Two mounts wrote up to a quota of 20 MiB at each step of an upgrade from release 0.3, and kept every synced byte within it.

The suite found that a waiting write took about 280 KiB beside its bytes, where release 0.3 took 90. An `async fn` holds a future that it is given twice over, so the new wrappers had multiplied the write's. It is now pinned once.

**What is left.** Each request is still a write of its own in these cases:

- Any piece may be the last, so one that must be saved before its call returns is saved at once. That holds with `O_SYNC`, near a quota, and while another node maps the file to store into it.
- A vector of pieces shorter than a page can fill a request with under a third of a MiB. To suspect every such request would lock the rest of the file for each small write.
- A thread outside the daemon's namespace of process ids shows no stack.

**Test.** `a_large_write_through_io_uring_is_committed_whole`, `a_stat_from_elsewhere_finds_a_stream_of_large_writes_through_io_uring_between_two_of_them`,
`two_large_writes_through_io_uring_to_the_same_bytes_neither_mix_nor_stall` and `syncs_beside_a_stream_of_writes_through_io_uring_do_not_stall`.
