# A preloaded create gives `ENOENT` if its daemon dies

Rank 3. Breaks P58, P59. Fixed.

**How it showed.** In [seed 271](../results/reliability.md#every-run) a mount was killed, and 14 exclusive creates gave `ENOENT` in a directory that was there. A probe got that in 4 of 192 creates that met a kill, and their files had been made. On ff69997 it got none.

**Cause.** It came with the cure of [preloaded-create-fails-after-effect](preloaded-create-fails-after-effect.md). The daemon has made the file, and dies before the library has fetched it through the kernel.
`open_on` takes a directory that it cannot open for one that is gone, and reports that when the fetch by the private name fails too. A thread that has opened 32 files keeps its directories open, and is spared.

**Fix.** A create whose file is made, and cannot be fetched by either name, gives `ECONNABORTED` in place of `ENOENT` or `EACCES`. That says that it may have taken effect. The probe then got no `ENOENT` in 192 creates.

**Test.** `a_create_succeeds_though_its_daemon_dies_once_the_file_is_made`.

**Cost.** None.
