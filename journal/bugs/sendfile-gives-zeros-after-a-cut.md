# `sendfile` gives zeros after an append and another node's truncation

Rank 2. Breaks P40. Open. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** One thread sent a file and appended to it. Another node cut it, and the next `sendfile` gave zeros past the end, in all 1,892 rounds. Before [the cure of spliced zeros](splice-gives-zeros.md) it gave old bytes.

**Cause,** by reading. The kernel copies up to the size that it has cached. Why that cure misses this order was not traced.

**Fix.** None yet. Stage it in a test first.

**Test.** None.
