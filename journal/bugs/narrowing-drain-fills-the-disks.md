# A drain begins to narrow groups though the result cannot fit

Rank 4. Breaks P146. Open.

**How it showed.** An independent tester of the new fixes (a model) drained five of ten object servers at 40%. The narrowing, which cannot be undone, filled the others to 76 to 88%, and `--wait` had not failed after 207 s, in 2 of 2 runs. Drains that were ordered one after another also passed the check for room. No write gave `ENOSPC`.

**Cause.** By reading, `drain_shortfall` counts the leavers' bytes as they are, and not what the narrower code takes.

**Fix.** None was tried yet.

**Test.** None yet.

**Cost.** None.
