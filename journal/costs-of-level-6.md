# What the cures of release 0.6 cost

**A record, and no decision.** Release 0.5 (44b707c5) and 1ef41e72 ran in turn, three times each, on 32 cores. The second has nearly all of the cures, and no work on speed.

**The host was too noisy to show a cost of under a fifth.** In all, the cores waited 19, 364 and 36 s for the host in 0.5's runs, and 315, 135 and 1 s in the others. The cures' quietest run is the third. It is slower than both of 0.5's quiet runs in 8 rows of 13, by up to a quarter, so some cost is likely. No run isolates one cure.

| seconds | release 0.5 | with the cures |
|---|---|---|
| Checkpoint, libraries | 0.53, 0.66, 0.69 | 0.50, 0.78, 0.48 |
| Modelled mounts, `O_EXCL` | 0.78, 1.70, 1.46 | 0.96, 0.99, 1.00 |
| The same, `fopen` | 1.01, 1.24, 1.68 | 1.34, 1.12, 1.18 |
| The same, netCDF-4 | 1.42, 1.91, 1.66 | 1.64, 2.03, 1.74 |
| Make 1,000 files of 4 KiB, one by one | 3.26, 4.44, 3.36 | 3.85, 4.19, 4.00 |
| Remove them by a preloaded `rm -r` | 1.22, 1.55, 1.24 | 1.29, 1.43, 1.36 |
| Write 1 GiB | 1.55, 1.62, 1.45 | 1.43, 1.55, 1.53 |
| Read it on another mount | 0.79, 0.92, 0.86 | 0.89, 0.91, 0.96 |
| 1,000 writes, each with `fsync` | 1.19, 1.58, 1.31 | 1.24, 1.37, 1.40 |
| 1,000 writes, each under a lock file | 1.31, 1.88, 1.34 | 1.88, 1.64, 1.44 |
| 1,000 stores, each with `msync` | 1.66, 2.22, 1.65 | 2.44, 2.13, 2.02 |
| Scale model beside analysis and deletion, libraries | 1.35, 1.79, 1.13 | 1.76, 1.48, 1.39 |
| The same, modelled mounts, Fortran | 2.83, 3.60, 2.33 | 3.69, 3.17, 2.69 |

The first eleven rows are `benchmarks/cure-costs.py`, and the last two the median close of `benchmarks/scale-model`, case `even`.

Two costs are known by counting. A node's preloaded creates [go one at a time](socket-makes-nothing.md). A program that takes a `flock` and then writes sends two more requests, as it gives its delegation back.
