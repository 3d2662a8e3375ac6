# Release 0.4's checkpoint on one machine

**A record, and no decision.** It is of an earlier release.

Release builds of cbfab18, release 0.3 (ebdbdef6) and release 0.4 (132a5cad) ran in three turns, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
**The machine's host held its cores back for much of the run.** The cores waited for the host this many seconds in all:

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| cbfab18 and 0.3, in 184 to 210 s | 9 | 99 | 396 |
| 0.4, in 296 to 482 s | 2,468 | 24 | 736 |

So only the older builds' first turn and release 0.4's second were nearly undisturbed, and no turn was so for both. We did not repeat the run.
**The target of half of release 0.3's time is missed,** whether one compares the medians or those two turns.

## The plain checkpoint

Each row had a new cluster in each turn, of 8 metadata servers and 3 object servers. 100,800 ranks of 4 KiB ran on 4,800 clients, with `--rounds 3 --pause 2 --workers 12`. A cell has three rounds, as slowest create/slowest close in seconds.
A `g` marks a round in which a worker of the generator was busy for 80% of the time; cbfab18 does not report that. Every file was read back, with no error.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| cbfab18, library | 1.15/1.74, 0.86/1.64, 0.70/1.49 | 0.62/1.61, 0.88/2.21, 0.78/1.71 | 0.63/1.64, 0.76/2.32, 0.91/2.10 |
| 0.3, library | 0.32/0.92, 0.30/0.92, 0.32/0.90 | 0.31/1.13, 0.33/1.03, 0.34/1.01 | 0.31/1.17, 0.29/1.02, 0.38/1.16 |
| 0.4, library | 0.54/0.83, 0.60/0.90g, 0.53/0.82g | 0.55/1.06, 0.60/0.89g, 0.38/0.97 | 0.73/0.99g, 0.56/1.01, 0.90/1.83 |
| 0.3, like mounts | 0.96/1.56g, 1.03/1.70g, 1.04/1.78g | 1.43/2.30, 1.37/2.08g, 1.28/2.01g | 1.78/2.99g, 2.96/4.31, 2.02/3.09g |
| 0.4, like mounts | 4.24/4.26, 5.18/5.19, 6.48/6.49 | 1.59/1.59g, 1.61/1.61g, 1.61/1.62g | 3.13/3.13g, 3.13/3.14g, 2.31/2.31g |
| 0.4, like mounts, depth 9 | 5.83/5.83, 4.67/4.67g, 4.99/4.99 | 2.00/2.00g, 1.59/1.59g, 1.62/1.62g | 2.41/2.41g, 3.39/3.40g, 3.03/3.03g |
| 0.4, like mounts, depth 9, netCDF-4 | 7.84/7.84g, 5.69/5.69g, 8.39/8.40 | 2.78/2.78g, 2.47/2.47g, 2.61/2.62g | 3.50/3.51g, 5.20/5.20g, 5.08/5.09g |

In the undisturbed turns the close took 1.05 times release 0.3's time for libraries, and 0.95 times like mounts. [The cheaper generator's gain](../truthful-benchmark.md), which was within the noise at depth 1, has not been taken out.
The slowest create comes later than in release 0.3, since [files now close beside the creates](../who-goes-first.md).
netCDF-4's calls took 1.6 to 1.7 times as long as exclusive creates in each turn, against a target of 1.3.

## Four realistic checkpoints

These workloads come from the studies of release 0.3, and are not in this repository. They had 50,400 ranks on 2,400 library clients, 12 workers, 8 metadata servers and 6 object servers.
The six phases are `bora`, `chinook`'s plan and checkpoint, `mistral`'s waves and drain, and `zonda`. All figures are seconds. No call had a wrong result; bytes were not compared.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| 0.3: plain create and close | 0.17, 0.53 | 0.18, 0.64 | 0.20, 0.67 |
| 0.4: plain create and close | 0.33, 0.49 | 0.23, 0.48 | 0.28, 0.53 |
| 0.3: six phases | 2.32, 0.20, 0.82, 1.38, 2.67, 1.12 | 2.32, 0.19, 0.86, 1.51, 2.98, 1.18 | 2.59, 0.53, 2.59, 1.69, 4.67, 1.89 |
| 0.4: six phases | 2.22, 0.22, 1.17, 1.14, 2.42, 0.96 | 1.53, 0.23, 0.82, 0.88, 1.78, 0.82 | 1.80, 0.22, 1.24, 2.47, 5.20, 1.38 |
| 0.3: their sum | 8.51 | 9.04 | 13.96 |
| 0.4: their sum | 8.13 | 6.06 | 12.31 |
| 0.3: analysis ended this late in each | 0.51, 0.00, 0.29, 0.13, 0.23, 0.28 | 0.57, 0.00, 0.30, 0.16, 0.29, 0.31 | 0.72, 0.00, 2.44, 0.17, 1.87, 0.59 |
| 0.4: analysis ended this late in each | 1.76, 0.00, 0.62, 0.23, 0.27, 0.78 | 1.05, 0.00, 0.55, 0.12, 0.16, 0.61 | 1.26, 0.00, 0.71, 0.53, 1.66, 1.12 |

The sum is 0.90 of release 0.3's by the medians, and 0.71 in the undisturbed turns. In those turns `chinook`'s plan was slower, and analysis beside `bora`, `chinook` and `zonda` ended about twice as late.

## Policies, and real ranks

`benchmarks/features.sh SHOAL DIR 4 2400 1 3` ran three rounds with a site's policies off and on. `single-calls DIR 21 bound checkpoint`, and the same with `free`, ran on one plain mount.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| 0.4, policies off: close, s | 0.803, 0.951, 0.746 | 0.555, 0.518, 0.529 | 1.214, 0.785, 0.577 |
| 0.4, policies on: close, s | 0.942, 0.846, 0.873 | 0.555, 0.539, 0.501 | 0.708, 0.659, 0.705 |
| Their requests for a rank, off and on | 2.30, 2.32 | 2.28, 2.28 | 2.31, 2.30 |
| 0.3, 21 real ranks, bound and free: ms | 40.5, 39.7 | 39.5, 40.8 | 44.4, 44.8 |
| 0.4, 21 real ranks, bound and free: ms | 50.7, 47.0 | 34.3, 33.5 | 53.6, 50.7 |

The policies' cost is within the noise. The real ranks were slower than with release 0.3 in the two disturbed turns, and quicker in the other.

## Beside analysis

The plain checkpoint ran for two rounds with `--analysis --analysis-rate 50000 --analysis-clients 500 --analysis-files 250000`.
Each round has its slowest close in seconds, and then three p99s in ms: analysis before the burst, analysis during it, and the generator's own delay during it.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| 0.4, library | 2.97/2849/4375/2382, 2.32/2886/3072/2865 | 1.12/247/334/257, 1.12/5/243/142 | 2.37/978/984/915, 2.01/130/1164/738 |
| 0.4, like mounts | 6.57/2675/6459/6267, 5.96/6853/8577/8544 | 2.15/342/283/209, 2.22/7/310/252 | 3.17/1175/1229/1167, 3.47/340/943/906 |

The target of 50 ms is missed. The generator's delay was over half of each p99 during a burst.

## Not measured

- Four trials of `shoal-check recovery-storm`, which struck a server or a rack, exited with 1 and gave no time. Our script lost their messages. The probable cause is that the machine lacked `nft`. The same trials gave times on another machine, at a twentieth of the size.
- The studies' ten access patterns were not timed against release 0.3.
