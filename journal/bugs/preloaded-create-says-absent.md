# A preloaded create gives `ENOENT` if its daemon dies

Rank 3. Breaks P58, P59. Open.

**How it showed.** In [seed 271](../../docs/results/reliability.md#every-run) a mount was killed, and 14 exclusive creates gave `ENOENT` in a directory that was there. A probe got that in 4 of 192 creates that met a kill, and their files had been made. On ff69997 it got none.

**Cause.** It came with the cure of [preloaded-create-fails-after-effect](preloaded-create-fails-after-effect.md). The daemon has made the file, and dies before the library has fetched it through the kernel.
`open_on` takes a directory that it cannot open for one that is gone, and reports that when the fetch by the private name fails too. A thread that has opened 32 files keeps its directories open, and is spared.

**Fix.** None has been tried. The error of the second fetch should be reported.

**Test.** None yet.

**Cost.** None.
