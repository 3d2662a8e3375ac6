# Performance runs, up to 80c1e88

**A record, and no decision.** It is of an earlier release.

Every figure that was recorded before [classes and credit](credit.md) and [small coded objects](packing.md), as it was written down then,
with the targets of that time. [docs/results](../docs/results/README.md) has the present ones.

Syncing, authentication and default timeouts are always on, and nobody tunes the directory. Every
client has its own session and socket. Clients are connected before the barrier, and get no other
warm-up. Names and bytes are new each run, and another client reads every file back: no finished run on this
page had an error or a wrong byte. [benchmarks.md](../docs/reference/bench.md) explains the load generator.

## Against the targets

| target | measured | |
|---|---|---|
| Slowest create under 2 s, in the worst of ten | 1.16 s; in a cached directory 1.00 s in three, and 1.55 s in ten on an earlier commit | met |
| Slowest close under 3 s | median 2.75 s; over it twice in ten, at 3.32 and 3.41 s | **missed** |
| Read back under 3 s | 2.50 s | met |
| A server loses power: slowest create under 5 s | 2.44 s | met |
| Beside analysis, at most 1.5 times the quiet time | by medians, 2.0 times | **missed** |
| Analysis p99 under 25 ms, and 500 ms in a checkpoint | by medians, 88 ms and 510 ms | **missed** |
| 80% of linear from 4 to 32 servers | 95% at 8, 76% at 16, 36% at 32 | **missed** |
| 200 real mounts meet the 2 s | 2.28 to 2.59 s | **missed** |
| Files too large for the inode, on 300 object servers | create 19.5 s, close 41.7 s, with all roles on the same 26 machines | reported |
| One machine: under 2 s, at 70 µs of CPU | 0.86 s, 50 µs at worst | met |
| 50,000 unlinks, renames and mkdirs and 400,000 stats a second | 95,000 or more, and 483,000 | met |
| mdtest through mounts: 3 times CephFS; first on 3,901-byte creates | three turns at 503e8a8, on a busy machine: 3.7 times or more in every phase; 11%, 0.1% and 10% ahead of MooseFS, and twice as fast preloaded | met; one turn a tie |
| 30 million names: 1.5 times, 4 GiB, back in 10 s | one run at 503e8a8: 1.04 times by median and 1.21 by worst; 1.7 GiB; 4.4 s | met |

The rows from separate machines are of e66f3d0 or earlier. Later changes, for mounts and large files among others, have been
measured only on one machine.

**What limits the misses.** Names are shared evenly, so each figure is set by the slowest of 32 machines, and their
hosts took up to 39% of their time. At half the size, earlier that hour on the same machines, closes met their limit, and
mounts, and analysis during a checkpoint. We have [traced](tail.md) the tail to the slowest machine once, at 14
servers. That it is the whole cause at 32 is our reading, and not shown. Sparing that machine its work as a follower gained too little to keep.

## On separate machines

Virtual machines, at e66f3d0: 32 metadata servers of 4 cores, one machine of 2 with the managers and three object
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

A series of ten with `--cached` was cut off by our own time limit, and left no figures. The runs below had other
shapes or hosts, so they compare only roughly.

| | rounds | slowest create, s: median, worst | slowest close | read back, worst |
|---|---|---|---|---|
| **half the size** (3e18e83): 16 servers, 9,600 clients on ten machines of 4 cores | 6 | 0.48, 0.68 | 1.49, 1.70 | 0.98 |
| the same, a quarter of an hour later | 10 | 0.60, 1.12 | 2.30, 2.74 | 1.10 |
| the same, 120 mounts | 4 | 1.56, 1.85 | 1.92, 2.29 | 0.77 |
| the same, a server loses power | 1 | 2.34 | 2.60 | 1.00 |
| 8239d56, most clients on the servers' own machines | 10 | 1.23, 1.51 | 2.47, 2.77 | 1.23 |
| the same, `--cached` | 10 | 1.29, 1.55 | 2.57, 3.16 | 1.42 |
| the same, 20,000 clients | 1 | 1.48 | 2.29 | 1.09 |
| the same, metadata disks held to 50 MiB/s and 1,000 operations a second | 1 | 0.65 | 3.48 | 1.01 |
| the same, 240 mounts | 4 | 1.88, 2.13 | 2.42, 2.58 | 1.32 |
| 9ef4463, before [closes were made cheaper](closes.md) | 10 | 0.70, 1.06 | 2.65, 3.26 | 1.40 |
| the same, `--cached` | 10 | 0.80, 1.53 | 2.45, 4.67 | 1.46 |
| 7e1b2b4, before data [waited for an invitation](invitations.md) | 10 | 0.95, 1.24 | 2.45, 3.05 | 1.19 |
| the [baseline](baseline.md), several flags | 9 | 1.60, 1.77 | 2.60, 3.32 | 1.36 |

The first two rows have the same code and machines; the second also followed ten other checkpoints. The slowest create has fallen by a third
or more since the baseline. The slowest close has not moved: half of the closes are done after 1.3 s and 99% after 2.3 s, and the last trickle in.

![Share of creates and closes that are durable, against time](performance/latency.png)

Without the deleting, a rank costs 2.17 messages from its client. The throttled close is near its floor: 146 MiB for each
server at 50 MiB/s is 2.9 s. We did not measure a floor for the others.

**Files too large to live with the inode** (`--bytes 69632`) are 84 GB with their copies, and clients
[take turns](crowds.md) to move them. One run each, with the managers on 2 cores unless said:

| | slowest create, s | slowest close | read back |
|---|---|---|---|
| 19,200 clients, 26 metadata and 300 object servers, all on the same 26 machines (3e18e83) | 19.5 | 41.7 | 7.0 |
| 9,600 clients, 8 metadata and 296 object servers, each role on machines of its own | 3.5 | 24.7 | 9.0 |
| 19,200 clients and 32 metadata servers on 37 machines, the managers on 8 cores (8239d56) | 13.3 | 24.7 | 6.8 |

Objects have since been made to [wait for a crowd's creates](crowds.md#passes-wait-for-the-creates), which cut
the slowest create by a quarter to a half on one machine. The first two evicted nobody. In the first, **two shards held an election**: each leader's four cores also
carried 12 object servers and 960 clients. Heartbeats have since been given [a thread of their own](starving.md).

**Mounts.** The kernel makes a mount's 21 creates one after another, so a mount needs 22 round trips or more
while servers and clients are saturated, and data waits for it for only half a second. The 99th percentile of all creates
stayed under 0.7 s. The preload library makes them one round trip, but was not tried at this scale.
Since that run, a lone create [no longer waits behind the bursts](serial-creates.md), and a mount no longer looks each name up twice.
That is measured only in a scale model on one machine, with 4 starved servers and 30 mounts among 2,400 clients. The slowest create
took 2 s or more in 7 rounds of 9 before, and in 2 of 9 after; its median fell from 3.20 to 1.20 s.

**Failover.** The server was stopped with `SIGSTOP` once its share of the burst began to flow, so no peer saw
a reset. Within about a second it was also cut off, and its power cut.

![Throughput through a failover](performance/failover.png)

### Beside analysis

`--analysis --pause 8 --rounds 4`: 2,000 of the clients offer 200,000 stats and opens a second, starting
with cold caches.

| round | slowest create, s | close | analysis p50, p99 before, ms | during | requests an operation |
|---|---|---|---|---|---|
| 1 | 2.03 | 4.98 | 30, 258 | 29, 872 | 1.85 |
| 2 | 2.00 | 3.86 | 8.1, 103 | 14, 425 | 1.50 |
| 3 | 1.20 | 3.58 | 7.2, 41 | 13, 401 | 1.43 |
| 4 | 1.39 | 4.30 | 5.8, 73 | 10, 594 | 1.40 |
| medians of five at half the size | 0.77 | 1.89 | 3.0, 27 | 11, 182 | 1.00 |
| medians at 8239d56, on shared machines | 2.08 | 4.10 | 4.5, 28 | 28, 717 | 0.99 |
| medians at 9ef4463 | 1.33 | 2.85 | 4.9, 49 | 14, 452 | 1.00 |
| the baseline's two | 3.82, 3.33 | 5.43, 4.09 | 180, 479 | 1,930, 4,760 | 3.1 |

The quiet series to compare with also had old files being deleted. At half the size the creates took 1.6 times their quiet
median, and the worst p99 was 156 ms before and 348 ms during, both in the cold round. Analysis alone takes about a third of a server, in
packets that cannot be batched. By our count half of the requests at full scale are the [upkeep of leases](analysis.md#a-third-of-the-requests-only-renewed-leases),
which can be. It helped when both builds took turns on the same machines; these rows, from different hosts, show no such gain.

### Scaling

`shoal bench ops --creates-only` in one directory, with 250 clients, 12,500 ranks and 800,000 creates for
each server (600,000 at 32), on a new cluster each time. A run lasts 17 s or more, since followers put their work
off for up to 6 s.

| servers | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| thousands of creates a second | 177, 183, 191 | 341, 347, 354 | 487, 543, 577, 596 | 532 |
| median, as a share of linear | | 95% | 76% | 36% |
| at 9ef4463, in shorter runs on other machines: median | 187 | 289 | 545 | 1,012 |

![Creates a second against servers](performance/scaling.png)

The slowest machine sets the pace, and the more there are the slower that one is. In one run of 16, servers spent from
1.6 to 2.6 cores on the same work, and were from 7 to 38% idle; no client machine was over 46% busy. The run of 32 came
25 minutes after the others, when the hosts were taking far more, and we did not see which side was saturated. It is
half of what 9ef4463 did. With 32 servers on one machine, the two [in turns](splitting.md#did-32-servers-get-slower), later code
was 13 to 22% *faster*, at 79 to 83 µs of server CPU a create against 85 to 97; that leaves the hosts, or something that needs a real network or disk. On the virtual machines,
[batching a busy client's calls](relays.md#a-backlog-goes-by-the-relay) gained 40% at both 4 and 16 servers.

One name that 19,200 clients want at once was answered in 0.27 s by 16 servers, and 19,200 different names of one
directory in 0.35 s. Relays take the packets, and bring the name's shard its requests in batches.

## On one machine

An idle one of 32 cores. Three runs each of `benchmarks/one-machine.sh`: 8 metadata servers, 400,000 empty files
from 2,000 clients. The last two columns took turns.

| | baseline, cbfab18 | 87da1ac | b4e805f |
|---|---|---|---|
| slowest create of nine rounds, s: median, worst | 1.41, 2.16 | 0.76, 1.09 | 0.78, 0.86 |
| server CPU for a create, on all three replicas, µs | 64, 91 | 42, 47 | 46, 50 |
| unlinks a second, worst run | 120,000 | 173,000 | 203,000 |
| renames | 89,000 | 94,000 | 95,000 |
| mkdirs | 136,000 | 159,000 | 163,000 |
| uncached stats | 606,000 | 495,000 | 483,000 |
| in the same turns, one client's creates one at a time, on three servers | | 1,013 | 1,040 |

The last two count CPU for a second longer, and so include saving. Their stats meet the followers' deferred work. Between them came
fixes and no work on speed. The ranges overlap, but a create may have become a few µs dearer, perhaps by
[one more link between servers](starving.md#the-locks). An earlier series of 87da1ac had 0.72 and 0.76 s, and
closed 100,800 files of 4 KiB in 0.96 and 1.05 s.

In another series, with 19,200 clients, the first load that a new machine ran took 2.04 s, and five
later ones 0.93 to 1.13 s. The journal has [30 million names](store.md),
[mdtest](preload.md), [IOR and throttled disks](data-path.md), and the
trade-offs in [splitting](splitting.md) and [sizing](sizing.md).

## The real machine: an extrapolation

None of this is measured. Take 32 metadata servers, 20,000 client nodes and 300 object servers that
deliver 1 TB/s together.

- **Creates.** Each server's share is 12,500, at about 45 µs: half a second of one core. Its six
  shard threads and four network threads could share that, so a server of 16 cores needs about
  0.1 s. Add four round trips and three syncs. We would expect 0.2 to 0.4 s, and about 3 s if a
  server dies, since that is timeouts and not work.
- **Closes of small files.** 4 KiB a rank brings each server 200 MiB and has it sync 150: about
  0.2 s more, on a 100 Gbit/s network and a disk of 1 GB/s.
- **Large files.** Throttled disks gave 78% of their raw rate to writes under 8+2. That would be
  780 GB/s, or 2 MB a rank in each second. Above about 3 MB a rank the bytes, not the names, take
  the checkpoint past 2 s.

`benchmarks/plot.py journal/performance` draws the plots from the runs kept there.
