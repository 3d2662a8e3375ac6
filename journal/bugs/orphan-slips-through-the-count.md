# An orphaned job that polls the locked file is not fenced

Rank 2. Breaks P45. Open. Found by an independent tester of the clients' fixes (a model).

**How it showed.** One thread of an evicted job opened and closed the locked file every millisecond. Another saved 89 to 296 of 300 guarded writes.

**Cause,** by reading. The fence takes handles in mid-open or mid-close for sound ones, and can then remember the job as a stranger.

**Fix.** None yet. Never remember a stranger that has the file open. That leaves single writes, and fencing on every doubt would fail bystanders.

**Test.** None.
