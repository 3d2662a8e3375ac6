# The digests of a mapped file had no bound

Rank 3. Breaks P76. Fixed.

**How it showed.** By reading. The daemon kept some 30 to 60 bytes for each page that was fetched of a file that is open to read and write, until its close: about 10 GB for a terabyte.

**Cause.** The kernel does not tell which pages it has given up, and a write-back needs its page's digest.

**Fix.** Once a mount has more new digests than the node has pages of memory, it has the kernel drop those files' pages. The digests go at the next such drop.

**Test.** `a_digest_is_forgotten_at_the_second_drop_after_its_last_use`. No test maps more than its machine's memory.

**Cost.** A program that goes through more than the node's memory loses its pages once for each time that much. The digests take at most about 3% of the memory.
