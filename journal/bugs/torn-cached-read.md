# A read showed half of a write

Rank 1. Breaks P37, P39. Fixed.

**How it showed.** 5 of 5 reads across two pages showed half of a write, after its writer had closed.

**Cause.** The kernel put the read together from a page that it had and one that it fetched.

**Fix.** Every descriptor is direct, on every kernel, unless the mount has `kernel_cache`. The judges have lost their excuses for torn, short and unjudged reads.

**Test.** `a_reader_that_opens_before_any_writer_never_reads_half_of_a_write`, and `reads_and_writes_never_go_through_the_page_cache`.

**Cost.** Every `read` goes to the daemon, so small and repeated reads take many times as long. Each `mmap` has the kernel drop the file's pages. And a read into a shared mapping now pins its pages, which [widened another bug](read-into-mapping.md).
