# A non-blocking `flock` waits 30 s

Rank 3. Breaks P43. Open. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** `LOCK_NB` on a lock that was ending waited 30 s for an unrelated paused node, even after `SIGKILL`.

**Cause,** by reading. Since [a cure](untouched-mapping-passes-on-no-stores.md), a request waits for a lock whose holder is passing on its stores. That holder waits for every mapper of those files.

**Fix.** None yet. Give `EAGAIN` after a bound.

**Test.** None.
