# Appends by `RWF_APPEND` overwrote each other, and a short `writev` tore

Rank 3. Breaks P27, P29. Fixed where the daemon sees the call, and loud where it cannot.

**How it showed.** Two mounts took turns to append by `pwritev2`, and 100 of 200 synced lines were overwritten. Appends of 1,201 bytes in
301 pieces were torn. A write with `RWF_NOAPPEND` appended.

**Cause.** `fuse_write_flags` passes on only the flags of the open, and the kernel puts its own old size in the offset. A request holds at
most 256 pieces.

**Fix.** The daemon reads the call's flags and length from the thread's registers, and for `io_submit` from its batch. It spares itself that only while its client has the whole write lock and
no other has changed the file, and makes sure of that again as it writes. A first cure looked only where it took the kernel's size to be the offset, and lost a record in 162.
An append's parts are kept together as [a large write's](large-write-in-part.md) are.

**Unseen calls.** `/proc` shows nothing of a write by io_uring, by a 32-bit program, or in an `io_submit` of over 128 requests. Its request is the same to the byte as that of a `pwrite`
at the kernel's old size. So no FUSE server can place it right, but it need not overwrite. If an unseen write begins at the kernel's size, the daemon takes the write lock and looks for data in its range.
If there is any, the daemon gives the kernel the true size and answers `EAGAIN`. The next try of a positioned write then passes. That of an append passes unless another node has appended again: beside
a node that appended without a pause, one record took over 18 tries. Writers of disjoint slices meet a hole, and are not refused. Within an `io_submit`, the request's offset picks out its entry, so a batch may mix lengths.

A `stat` on the same node can give the kernel a new size while an append is on its way. So once a descriptor has been refused and has not come back to the same offset, it counts as an appender, and each of its writes is checked.

Before a refusal, the daemon looks for proof that the write has named its offset (`write_calls/intent.rs`). A 32-bit call's number is one, and so is a long batch with no append in it. A ring keeps an entry after the kernel has taken it,
so the daemon reads the process's rings. The write passes if they show a positioned write that accounts for the request, and no append to the file. An entry may be an old one, so it never decides where bytes go.
The same look, once for each descriptor in a shared file, marks an appender before its first refusal.

**An independent check** found two faults in the form without that look. A positioned write at offset 0 of a file that another node had just filled got `EAGAIN`, by io_uring, by a batch of 200 and by a 32-bit `write`. Release 0.3 refuses no such write.
And with a new descriptor for each append, beside a thread that called `fstat`, 7 of 600 appends were overwritten. Both are fixed.
Three users on three mounts then appended and synced 3,030 records while a metadata server and an object server were killed, and a mount was paused until its eviction. Each record was there once. One took 45 refusals.

**What failed.** The first form lost 310 of 2,000 racing records. The guesses were a size that the kernel had discarded, a fault in the test's ring, and two holders of one lock. All were wrong: the kernel
answered each refusal with [a truncation](failed-asynchronous-write-truncates.md). To remember every size that the kernel has lately held was considered and not built. It would refuse a program that takes a lock and then overwrites the page that another node has just appended.

**Holes and truncations.** Since release 0.5, a write that meets no data is refused too, if the rings show an append and the file ends elsewhere. That costs a look at the rings for each unseen write at the kernel's size of a shared file.
To refuse without that proof would refuse ranks that write their own slices. The test is `an_append_by_flag_through_io_uring_lands_neither_in_a_hole_nor_past_the_end`.

**What is left** is [given up](unseen-append.md). An append that the rings do not show lands short of the end if the kernel's size lies in a hole, and past it after another node's truncation. Neither overwrites anything.
A descriptor's first colliding append can still overwrite if a `stat` on its node races it, and the rings do not show it: before Linux 6.10 (by reading), in a 32-bit program, or after a positioned write through that descriptor.

**Test.** `appends_by_flag_from_two_mounts_overwrite_nothing`, `an_asynchronous_append_by_flag_overwrites_nothing`, `a_write_that_declines_to_append_goes_to_its_offset`,
`an_append_of_more_pieces_than_fit_in_a_request_is_not_torn`, `a_write_for_a_sole_writer_is_refused_once_another_has_appended`. For unseen calls
`an_append_by_flag_through_io_uring_overwrites_nothing`, `racing_appends_by_flag_through_io_uring_are_all_kept_though_others_look_at_the_size` and
`no_write_through_io_uring_is_refused_in_its_own_slice_or_over_bytes_that_its_node_knows_of`. For the look at the rings
`an_unseen_write_that_names_its_offset_is_not_refused_at_an_outdated_size` and `the_first_append_by_flag_of_each_descriptor_is_kept_though_others_look_at_the_size`.

**Cost.** In a file that another client writes too, or has changed while it was open, every write takes a look into `/proc`. So does every append of 256 bytes or more. A write of 4 KiB there
took 28 µs in a development build, and 11 µs in a file with one writer.
An unseen write at an outdated size takes a query for the extents there. A positioned one that overwrites another node's bytes at exactly that size takes a read of its process's maps and rings.
It gets one `EAGAIN` only if that proves nothing, as for any caller outside the daemon's namespace of process ids, and no `fstat`, `fsync` or lock came first.
