# Hard cases at full scale, at 6a5fffc

**A record, and no decision.** It is of an earlier release.

The machines and the command are those of [the checkpoint](checkpoint.md). Clients are libraries, but beside analysis. Every checkpoint was read back, with no error and no wrong byte.
With no fault, this commit's slowest create took 0.32, 0.33 and 0.49 s, and 0.33 to 0.82 s in ten rounds with cleaners. Like mounts it took 1.14, 1.11 and 1.11 s, and with preloaded ones 0.42, 0.44 and 0.38.

## One metadata server is sick

One run each. The aims are 5 s for the first checkpoint, and 1.5 times the plain one's after it.

| | begins | slowest create, s | its close | the next checkpoints' creates |
|---|---|---|---|---|
| Its link has 100 Mbit/s; with cleaners | 4 s before the barrier | 4.66 | 4.79 | 0.68, **1.37** |
| Its disk has 5 MiB/s | 2 s before | 0.42 | 1.23 | 0.36, 0.35, 0.42 |
| It is stopped nine tenths of the time | at the barrier | 3.28 | 4.28 | 0.42, 0.34 |
| It freezes, and 5 s later loses power | 0.1 s after | 2.24 | 2.48 | 0.35 |

## 68 KiB a rank

Plain TCP took 4.31 s to send the coded bytes between the same machines. The aim for the close is 1.5 times that, which is 6.47 s.

| | slowest create, s | slowest close | read back |
|---|---|---|---|
| Three rounds, with cleaners | 0.50, 0.52, 0.96 | 5.97, 6.06, 6.46 | 7.1, 5.6, 7.1 |
| All object servers and managers lose power, 3 s after the barrier, for 5 s | 0.52 | 13.57 | 10.8 |
| One object server does, 4 s after it | 0.39 | 5.60 | 6.8 |

Each time the cluster was healthy within 4 s of the reading back. `fsck` then found nothing amiss in 1,209,600 files.
On smaller clusters [the close took 1.7 to 2.6 times the raw send](../bytes-at-half-scale.md); that page also has 1 MiB a rank, and what a rank costs.

## Other shapes

`shoal bench replay` with empty files; the whole phase, in seconds.

| every rank | three runs | aim |
|---|---|---|
| creates its file | 0.33, 0.36, 0.40 | |
| first finds its name missing | 0.47, 0.54, 0.44 | 2 |
| does that after its node has listed the directory | 0.48, 0.69, 0.51 | 2 |
| makes the same directory | 0.17, 0.19, 0.25 | 1 |
| of 10,080 links one input | 0.11, 0.14, 0.16 | 1 |
| creates a temporary name and renames it | 1.05, 1.22, 1.16 | 4 |
| of 80,640 writes 4,700 bytes of one file | 0.74, 0.89, 2.04 | 4 |
| races to make one of many directories, and fills it | 1.15, 0.78, 0.86 | 6 |
| creates beside a purge, a scan and links: the slowest create that three client machines saw | 1.05, 1.16, 1.15 | 2 |
| looks along a search path | 1.16, 1.26, 1.46 | |

One more run of each was made, whose figures we lost, all but the slowest create beside the purge: 1.51 s on all client machines.

## Beside analysis

All clients are `--like mount`. 2,000 of them offer 200,000 stats and opens a second, Zipf 0.9 over 10 million files, after a minute of warming up.

| round | requests an operation | between checkpoints: p50, p99, p99.9 ms | during: p50, p99 ms | slowest create, s |
|---|---|---|---|---|
| 1 | 0.996 | 2.1, 7.9, 51 | 5.5, **284** | **2.01** |
| 2 | 0.94 | 2.0, 6.6, 579 | 3.8, **258** | **2.02** |
| 3 | 0.91 | 1.9, 5.6, 10 | 4.0, **210** | **2.19** |
| aim | 1.0 | p99 25 | p99 100 | 2 |

The same threads of the generator ran the analysis and the ranks, and the busiest was busy for 2.6 s of a checkpoint's 3.4. So some of both misses may be its own.

## 300 object servers: an extrapolation

None of this is measured. It takes the [3.1 GB/s of one server](../bytes-at-half-scale.md#the-parts), and the [91% of linear](../disk-speed.md#from-12-servers-to-48) that 48 throttled servers gave at an older commit, and supposes that this holds to 300.

- **With one server on each host,** 300 store 0.85 TB/s, which under 8+2 is **0.68 TB/s** of files.
- **1 TB/s** takes disks of 4.6 GB/s on each host: two such servers, or 24 disks of 190 MB/s. That is 2.3 cores and 37 Gbit/s.
- **400,000 ranks of 1 MiB** are then 0.4 to 0.6 s of the disks, and of 68 KiB under 0.05 s.
- **The metadata servers** would be the limit up to about that size. Each of 32 has 12,500 ranks at some 200 µs, which is 2.5 s of one core, spread over its ten threads.

In these runs a whole cluster stored 6.3 GB/s at most. At 1 TB/s the relays' windows of credit would have to grow tenfold from their floor, if an object takes 10 ms, and no run has tried that.
