# A failed asynchronous write cut off what other nodes had saved

Rank 1. Breaks P13, P27. Fixed.

**How it showed.** Two mounts appended through io_uring, and tried again after [each refusal](append-by-flag.md). Of 2,000 records 310 were gone. A trace of grants and commits showed a version of the file
that no commit had made, with the size of an earlier one. Release 0.3 has the bug too, with no refusal: an `O_DIRECT` write through io_uring from a bad address emptied a file that another mount had written and closed.

**Cause.** When a write that would pass the kernel's size fails, `fuse_direct_IO` calls `fuse_do_truncate`, to undo a growth in part. It truncates to the size that the kernel holds, which other nodes' writes may have outdated.
The request is that of an `ftruncate`. In Linux 6.12 asynchronous writes with `O_DIRECT` take that way. On 7.3 those through io_uring did without `O_DIRECT` too.

**Fix.** Before a truncation through a descriptor, the daemon reads its thread's kernel stack. If that shows a write, the daemon refuses, and the kernel ignores the error. To remember failed writes would not do, as a bad address fails before any request.
A thread outside the daemon's namespace of process ids shows no stack. There the first truncation after a failed request on that descriptor may be the kernel's, unless it is to less than the kernel's size.
It succeeds if the file has that size already, and else is refused.
A bad address sends no request first, and in release 0.4 still truncated. Now any truncation by such a thread to exactly the kernel's size is refused if the file is longer. The kernel is given the true size, so a program's own `ftruncate` passes at its second try.

**What this left** has [a page of its own](async-write-truncates.md).

**An independent check** found that the first form refused each such truncation, so a program outside could not undo a failed write. Inside, 6,724 of 6,724 calls of `ftruncate` took effect beside 4,866 failing writes through the same descriptor, while servers were killed.

**Test.** `a_write_from_a_bad_address_outside_the_daemons_container_cuts_nothing_off`, `a_write_through_io_uring_that_fails_cuts_off_nothing_of_another_mounts`, `a_refused_append_from_outside_the_daemons_container_cuts_nothing_off` and
`a_program_outside_the_daemons_container_can_truncate_after_a_write_that_has_failed`.

**Cost.** Two reads of a kernel stack for each truncation through a descriptor.
