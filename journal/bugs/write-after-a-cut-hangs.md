# Before Linux 6.6 a write and a page fault hung past `SIGKILL`

Rank 1. Breaks P7. Fixed.

**How it showed.** After another mount's cut, a write at the file's end and a fault in its mapping waited for each other.

**Cause.** As in [truncation-hangs-for-good](truncation-hangs-for-good.md). The kernel takes no size during a cached write that makes the file longer.

**Fix.** A fetch never waits for the kernel, and no write goes through a page.

**Test.** `a_fetch_of_a_page_that_another_mount_has_cut_holds_up_no_truncation_or_write`, under `make test-kernel`.

**Cost.** As for [cached-write-stores-zeros](cached-write-stores-zeros.md).
