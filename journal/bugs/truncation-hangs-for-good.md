# A reader and a truncation hung past `SIGKILL`

Rank 1. Breaks P7, P11. Fixed.

**How it showed.** A reader and an `ftruncate` on one node, and a cut on another. After 2 to 4 calls both hung, and the daemon spun. No fault.

**Cause.** A fetch kept its page locked while it waited for the kernel to take a smaller size. The kernel takes none during a truncation, which was waiting for that page.

**Fix.** Nothing that holds a page waits for the kernel. A short fetch is answered at once, and the kernel takes that for the new size.

**Test.** `a_fetch_of_a_page_that_another_mount_has_cut_holds_up_no_truncation_or_write`. The variant that wrote on a `kernel_cache` mount can no longer open its file.

**Cost.** If the kernel discards that size, `splice` can give zeros up to the old end until the next `stat`. See [sendfile-misses-writes](sendfile-misses-writes.md).
