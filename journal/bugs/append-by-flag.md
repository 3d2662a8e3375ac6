# Appends by `RWF_APPEND` overwrote each other, and a short `writev` tore

Rank 3. Breaks P27, P29. Partly fixed.

**How it showed.** Two mounts took turns to append by `pwritev2`, and 100 of 200 synced lines were overwritten. Appends of 1,201 bytes in
301 pieces were torn.

**Cause.** `fuse_write_flags` passes on only the flags of the open, and the kernel puts its own old size in the offset. A request holds at
most 256 pieces.

**Fix.** The daemon reads the call's flags and length from the thread's registers, if a write goes to the kernel's end of the file or an
append has 256 bytes or more. It does not while its client has the whole write lock and no other has changed the file. An append's parts are
kept together as [a large write's](large-write-in-part.md) are. What is left: `io_submit` and io_uring show no registers; the kernel may
hold another size than the last that we sent; and a second writer's very first recall may come just after the daemon has decided not to
look.
By the second, a record in 162 was still lost beside another mount's `stat`s. So once a descriptor has been seen to append by flag, each of its
writes is looked at, and those two races are left only for the calls before that.

**Test.** `appends_by_flag_from_two_mounts_overwrite_nothing`, `an_append_of_more_pieces_than_fit_in_a_request_is_not_torn`.
`an_asynchronous_append_by_flag_overwrites_nothing` is expected to fail.

**Cost.** In a file that another client has changed while it was open, each such write takes a look into `/proc`. A write of 4 KiB there
took 28 µs in a development build, and 11 µs in a file with one writer.
