# Full scale, at e66f3d0

**A record, and no decision.** It is of an earlier release.

**Every figure here is of commit e66f3d0**, which is older than write locks, classes and credit, small coded objects and standing
down. Another page has
[other commits' runs](performance-runs.md), with scaling, large files and one machine.

Syncing, authentication and default timeouts were on, and nobody tuned the directory. Every client had its own session and socket, was
connected before the barrier, and got no other warm-up. Another client read every file back, and no finished run had an error or a wrong byte.
[benchmarks.md](../docs/reference/bench.md) explains the load generator.

## Against the targets

| target | measured | |
|---|---|---|
| Slowest create under 2 s, in the worst of ten | 1.16 s; in a cached directory 1.00 s, in three | met |
| Slowest close under 3 s | median 2.75 s; over it twice in ten, at 3.32 and 3.41 s | **missed** |
| Read back under 3 s | 2.50 s | met |
| A server loses power: slowest create under 5 s | 2.44 s | met |
| Beside analysis, at most 1.5 times the quiet time | by medians, 2.0 times | **missed** |
| Analysis p99 under 25 ms, and 500 ms in a checkpoint | by medians, 88 ms and 510 ms | **missed** |
| 200 real mounts meet the 2 s | 2.28 to 2.59 s | **missed** |

Names are shared evenly, so each figure is set by the slowest of 32 machines. We [traced](tail.md) the tail to the slowest
machine once, at 14 servers. That it is the whole cause of the misses at 32 is our reading, and not shown.

## The checkpoint

Virtual machines: 32 metadata servers of 4 cores, one machine of 2 with the managers and three object
servers, and ten of 8 for the clients, each with four of the 40 parts. Traffic goes through tunnels that use the machines' own
cores, with a round trip of 2 to 3 ms, and processors differ by up to a factor of two. The hosts took away 5% of the median
server's time, and 20 to 39% of the worst four's. For each part:

```sh
shoal bench checkpoint --config client.toml --part $I/40 --barrier $FIRST:7900 --workers 2 \
    --clients 19200 --ranks 403200 --bytes 4096 --pause 1 FLAGS
```

| flags | rounds | slowest create, s: median, worst | slowest close | read back, worst |
|---|---|---|---|---|
| `--rounds 10 --cleaners 100` (plotted) | 10 | 0.85, **1.16** | 2.75, **3.41** | 2.50 |
| the same, `--cached` | 3 | 0.95, 1.00 | 2.31, 2.74 | 1.56 |
| `--clients 20000 --ranks 400000`; one server had died 6 s before | 1 | 0.62 | 2.13 | 1.08 |
| six real mounts in each part, 240 in all, `--mount` | 3 | 2.43, 2.59 | 2.60, 2.75 | 1.57 |
| a server freezes 0.25 s after the barrier, is cut off, and loses power | 1 | 2.44 | 2.76 | 1.29 |

A series of ten with `--cached` was cut off by our own time limit, and left no figures.

![Share of creates and closes that are durable, against time](performance/latency.png)

**Mounts.** The kernel makes a mount's 21 creates one after another, so a mount needs 22 round trips or more while servers and clients are
saturated. The 99th percentile of all creates stayed under 0.7 s. The preload library was not tried.

**Failover.** The server was stopped with `SIGSTOP` once its share of the burst began to flow, so no peer saw
a reset. Within about a second it was also cut off, and its power cut.

![Throughput through a failover](performance/failover.png)

## Beside analysis

`--analysis --pause 8 --rounds 4`: 2,000 of the clients offer 200,000 stats and opens a second, starting
with cold caches.

| round | slowest create, s | close | analysis p50, p99 before, ms | during | requests an operation |
|---|---|---|---|---|---|
| 1 | 2.03 | 4.98 | 30, 258 | 29, 872 | 1.85 |
| 2 | 2.00 | 3.86 | 8.1, 103 | 14, 425 | 1.50 |
| 3 | 1.20 | 3.58 | 7.2, 41 | 13, 401 | 1.43 |
| 4 | 1.39 | 4.30 | 5.8, 73 | 10, 594 | 1.40 |

The quiet series to compare with also had old files being deleted. By our count half of the requests
[renewed leases](analysis.md#a-third-of-the-requests-only-renewed-leases).

`benchmarks/plot.py journal/performance` draws the plots from the runs kept there.
