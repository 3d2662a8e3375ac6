# The digests of a mapped file had no bound

Rank 3. Breaks P76. Fixed.

**How it showed.** By reading. The daemon kept some 30 to 60 bytes for each page that was fetched of a file that is open to read and write, until its close: about 10 GB for a terabyte.

**Cause.** The kernel does not tell which pages it has given up, and a write-back needs its page's digest.

**Fix.** Once a mount has more new digests than the node has pages of memory, it asks by `cachestat` which pages are gone, and forgets their digests.
A first fix had the kernel drop all of those files' pages, which [loses what is on its way into a pinned one](read-into-mapping.md).

**Test.** `just_the_pages_that_the_kernel_lacks_are_absent` and `a_dropped_pages_original_serves_a_late_write_back_until_it_is_forgotten`. No test maps more than its machine's memory.

**Cost.** One system call for each 64 MiB that is wholly there or wholly gone, and more where it is mixed. The digests take at most about 3% of the memory.
