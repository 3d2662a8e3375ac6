# An unseen append by `RWF_APPEND` can miss the file's end

Rank 1. Breaks P27, P29. Fixed in 0.6, but for a ring whose entry is reused.

**What is left today.** A program appends through io_uring with `RWF_APPEND`, after another node has changed the file's size. Before the daemon looks, the program puts another write into the same entry of its ring, and that write could have sent the request. The append then lands at the old size. That is by reading: no run has shown it, and no test stages it.

**Containers are no trigger any more,** since a caller that the daemon cannot see is refused. [Any other write in doubt gives `EAGAIN`](../callers-in-doubt.md#an-unseen-write-at-an-outdated-size). `an_append_by_flag_through_io_uring_lands_neither_in_a_hole_nor_past_the_end` and `an_append_by_flag_through_io_uring_overwrites_nothing_beside_a_stat` test that.

## In release 0.5

The tests that are named below are those of that release.

**How it shows.** It is what [an earlier fix](append-by-flag.md) has left, by the account of its developer (a model). Both cases need an append that the daemon cannot find in a ring, as from outside its namespace of process ids.

- Another mount makes a file longer by a hole, and the append lands in that hole.
- The append takes the kernel's old size for its offset, and then waits for a page of its buffer. A `stat` on its node gives the kernel the new size meanwhile. The append then overwrites the other mount's record.

**Cause.** `fuse_direct_write_iter` takes the offset from the kernel's size without asking the daemon, and `fuse_write_flags` leaves `IOCB_APPEND` out.
So the first case sends the requests of a rank that writes its own slice below another's. The second sends those of a program that calls `fstat`, and then overwrites what another node has appended.

**Tried in vain,** on Linux 7.3:

| attempt | cured | broke |
|---|---|---|
| Refuse every unseen write at the kernel's size, if the file ends elsewhere | the hole | Ranks that write their own slices through io_uring got `EAGAIN`, inside the namespace too. |
| Refuse one that meets data at the size of the node's last write, though a `stat` has come since | the overwrite | A positioned write after an `fstat` got `EAGAIN`. That `fstat` is the documented way round such refusals. |
| Answer with 0 bytes in place of `EAGAIN`, so that the ring would try again by itself | nothing | Nothing: the program got `EAGAIN` as before. |

Both cures refuse sound programs of a common kind for the sake of a rare one, which has `O_APPEND`.

**Not tried.** An append holds the inode's lock from before it takes its offset. So each `stat`, open and lock that raises the kernel's size could wait for [a barrier](large-write-in-part.md), and the old size stay suspect until then.
That would put those calls behind any write that waits for a dead node, and would not cure the hole.

**Test.** The expected failures `an_append_by_flag_from_outside_the_daemons_container_lands_in_no_hole` and `an_append_by_flag_from_outside_the_daemons_container_overwrites_nothing_beside_a_stat`.
Each of the two refusals fails `a_write_from_outside_the_daemons_container_may_fill_its_slice_or_overwrite_after_a_stat`.
