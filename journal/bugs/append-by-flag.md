# Appends by `RWF_APPEND` overwrote each other, and a short `writev` tore

Rank 3. Breaks P27, P29. Given up where the daemon cannot see the call. The rest is fixed.

**How it showed.** Two mounts took turns to append by `pwritev2`, and 100 of 200 synced lines were overwritten. Appends of 1,201 bytes in
301 pieces were torn. A write with `RWF_NOAPPEND` appended.

**Cause.** `fuse_write_flags` passes on only the flags of the open, and the kernel puts its own old size in the offset. A request holds at
most 256 pieces.

**Fix.** The daemon reads the call's flags and length from the thread's registers, and for `io_submit` from its batch. It spares itself that only while its client has the whole write lock and
no other has changed the file, and makes sure of that again as it writes. A first cure looked only where it took the kernel's size to be the offset, and lost a record in 162.
An append's parts are kept together as [a large write's](large-write-in-part.md) are.

What is left: io_uring, and a batch of `io_submit` that has over 128 requests or mixes flags. By then the ring's entry is consumed, and `/proc` shows nothing of it. The request is the same to the byte as that of a `pwrite`
at the kernel's old size, which must overwrite.

**Test.** `appends_by_flag_from_two_mounts_overwrite_nothing`, `an_asynchronous_append_by_flag_overwrites_nothing`, `a_write_that_declines_to_append_goes_to_its_offset`,
`an_append_of_more_pieces_than_fit_in_a_request_is_not_torn`, `a_write_for_a_sole_writer_is_refused_once_another_has_appended`. `an_append_by_flag_through_io_uring_overwrites_nothing` is expected to fail.

**Cost.** In a file that another client writes too, or has changed while it was open, every write takes a look into `/proc`. So does every append of 256 bytes or more. A write of 4 KiB there
took 28 µs in a development build, and 11 µs in a file with one writer.
