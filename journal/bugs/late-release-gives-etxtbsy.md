# A late release gives `ETXTBSY` after a program has ended

Rank 4. Breaks P11, P78. Open.

**How it showed.** The author of [the logged uses](../file-uses.md) (a model) found it by reading. It did not show in 300 tries. On release 0.5, one mount ran a program 16,378 times at a load of about 30 on 32 cores, and another opened the file to write after each run. No open failed.
In [a promise check](../results/promise-checks-0.6.md), at a load of about 400, a truncation and an open gave `ETXTBSY` 0.7 and 1.0 s after a run's end. They were not traced.

**Cause.** The kernel tells the daemon of a program's end only after `wait` can return. A shard asks the runner twice, 250 ms apart, and a daemon that reads the release later than that confirms the run.

**Fix.** None was tried. The client could await the twin's queued requests before it answers a recall.

**Test.** None. It needs a daemon that answers its shard but not its kernel.
