# `sendfile` gave zeros after an append and another node's truncation

Rank 2. Breaks P40. Fixed, but for a page in a pipe. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** One thread sent a file and appended to it. Another node cut it, and the next `sendfile` gave zeros past the end, in all 1,892 rounds. Before [the cure of spliced zeros](splice-gives-zeros.md) it gave old bytes.

**Cause.** The append drops only the last page, so the earlier pages are in the call's pipe when a fetch finds the cut. That fetch gives the kernel the new size, and the kernel zeroes the rest of the new last page, in the pipe too.

**Fix.** The fetch first drops that page, so the pipe's copy is no longer the file's. In random sequences of `sendfile`, append and truncation, one call at a time, 7 of 618 calls through a read-only descriptor gave zeros before, and none of 1,827 since.

**Left.** Such a call gives old bytes past the new end, as it does when all its pages are cached: a read-only descriptor's pages are as old as its node's last `open`, `stat`, `fsync` or lock.
A `stat` on that node during the call still zeroes the page in the pipe, as a truncation during the call would on ext4. To drop the page before each such `stat` [hung the mount](../splices.md). An append *during* the call is [another bug](sendfile-gives-zeros-beside-appends.md).

**Test.** `sendfile_gives_no_zeros_after_an_append_and_another_mounts_cut`, which fails without the fix. The second half of `a_cut_puts_no_zeros_into_what_has_been_spliced` is expected to fail.

**Cost.** One notification for a fetch that finds a cut.
