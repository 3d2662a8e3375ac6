# A node's own truncation stalls beside its `sendfile`

Rank 3 (model-labelled). Breaks P7. Not reached. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it shows.** One node appends to a log, and another calls `sendfile`, `fstat` and `ftruncate` on it. Those calls stall for 2 to 4 s, again and again, and `sendfile` ends short: in 6 of 6 runs, and in 0 of 4 before that fix.

**Cause,** by reading. [A truncation waits for a resize](sendfile-gives-zeros-after-growth.md), which waits for a fetch, which waits for that truncation until its deadline.

**Not undone,** as the old bug put zeros into copies.

**Also seen,** before and after that fix: about 6% of such `sendfile` calls have zeros in the page that was cut. Nobody compared a local file system.

**Test.** None, as it takes a race.
