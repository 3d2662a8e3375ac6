# Who goes first, and what a rank costs

**Replaced.** The head start, the pairing and the passes [were deleted](around-a-slow-server.md) when creates no longer came in a row. The log's gathering stays.

**The problem.** A job's data waited while any of its creates were under way, for up to 3.6 s. That left the disks idle behind creates that were already queued, and stopped ranks that write several files once for each file.
The aims were to halve a checkpoint's slowest close and a rank's CPU. **Both are missed.**

## The roofline

The studies of release 0.3 put a 4 KiB rank at 16 µs of CPU and 13 KB of log. For 100,800 ranks on one machine that is 1.3 GB, or 0.65 s of [its one disk](one-disk.md#the-disks-floor), which is already more than half of the 1.05 s that libraries took.
Like mounts, servers and generator together used about 50 s of CPU, which is 1.6 s of 32 cores. So libraries can gain by overlapping their data with their creates, and mounts only by less work.

`perf` on a busy machine, in µs of all servers' CPU for a rank:

| | leaders | network | log | afterwards: followers, idling | saving, flushing, compacting |
|---|---|---|---|---|---|
| libraries, 4 KiB, 4 servers | 42 | 34 | 11 | 40 | 58, half of it the kernel, mostly for fresh pages |
| like mounts, empty, 8 servers | 100, with some followers' work | 72 | 23 | 41 | 19 |

A mount's creates come a few at a time, so what it pays for is packets, entries and wake-ups, and not records.

## Trials on 32 idle cores

Release builds of about b2ce1b05 with switches, 8 metadata servers on one disk, 4,800 clients of 21 ranks and 4 KiB. Each cell is two rounds on a new cluster, and the first row four. The host was noisy, most in the starred runs, so a tenth means nothing.

| s | libraries: create | close | like mounts: create | close |
|---|---|---|---|---|
| release 0.3's rule | 0.37 to 0.56 | 1.10 to 1.37 | 1.25 to 1.58 | 2.02 to 2.29 |
| no head start | 0.65, 0.70 | **0.85, 0.91** | 2.02, 2.09 | 2.02, 2.11 |
| 4 MiB may flow during it | 0.50, 0.58 | 1.00, 1.03 | 1.99, 2.52 | 2.00, 2.53 |
| 1 MiB may (d0643078)\* | 0.59, 0.62 | 1.05, 1.12 | 2.80, 3.05 | 2.80, 3.06 |
| that, with a shard's window of 512 KiB | | | 1.65, 2.01 | 1.67, 2.02 |
| one small transfer needs no credit (d0643078)\* | 0.50, 0.98 | 1.27, 1.98 | 1.39, 1.72 | 2.05, 2.61 |
| windows four times as wide | 0.37, 0.45 | 1.19, 1.25 | | |
| disks on tmpfs | 0.35, 0.47 | 0.89, 1.00 | 1.17, 1.24 | 1.78, 1.85 |
| leaders log no data (unsafe; bounds the gain of a late third copy) | 0.35, 0.44 | 0.90, 1.01 | | |
| **two network threads, not four** | 0.32, 0.35 | 1.06, 1.08 | 1.02, 1.20 | 1.74, 2.00 |

We had expected a narrow window to serve both kinds. But a mount's data costs least when it waits and then goes in one packet, and each create that meets data is one of 21 in a row.

## The rule

**A job's data waits while its first files are being made one by one, at a rate that keeps the servers busy** (`relay::head_start`, dfc76cb9). Libraries thus get no head start, and mounts keep theirs but for the stragglers.
A session that has committed holds back nothing, and asks for no credit. Relays no longer watch each other's creates.

With it came two savings. Records gather for up to 5 ms while four or more are in the log (20735ea7), and a leader applies the records that it proposed without decoding them (eefcc77d).

These are release builds on 4 servers and 1,200 clients, in turn, **at load averages of 150 to 240**:

| | without the rule and the gathering | with |
|---|---|---|
| Each client writes 12 files in a row: all, s (six runs) | 5.71 to 7.42 | **3.65 to 5.78**, 22 to 36% less in each pair |
| Libraries, 25,200 ranks: slowest close, s (12 rounds; four of those without did gather) | 1.98 (0.80 to 3.10) | 2.31 (1.05 to 3.51) |
| their slowest create | 1.15 (0.38 to 1.94) | 1.57 (0.93 to 2.55) |

**A library's slowest create pays,** and where the cores are the limit its close gains nothing. We took that for the idle machine's quarter, since a job resumes at its last close.
The gathering by itself, like mounts: 290 to 307 µs a rank against 300 to 402, in four rounds each. Not decoding showed no gain above the noise; by the profile it is worth about 3 µs.

## Against release 0.3, on an idle machine

Release builds of ebdbdef6 and 379d0fb6 ran in three turns on 32 idle cores, each with its own generator: 8 metadata servers on one disk, 4,800 clients of 21 ranks, 4 KiB, and two rounds on a new cluster. Each cell has the median and the range of the six rounds.
The later commit has every change since level 4, so this shows no change by itself.

| s | release 0.3 | 379d0fb6 |
|---|---|---|
| Libraries: slowest close | 0.94 (0.88 to 1.13) | **0.86** (0.77 to 0.89) |
| slowest create | 0.33 (0.28 to 0.48) | 0.42 (0.34 to 0.57) |
| the metadata servers' CPU for a whole run | 60 (59 to 72) | 55 (52 to 56) |
| Like mounts: slowest close | 1.68 (1.65 to 1.83) | 1.73 (1.65 to 1.96) |
| slowest create | 1.02 (0.98 to 1.09) | 1.08 (1.01 to 1.21) |
| the metadata servers' CPU | 90 (82 to 92) | 84 (80 to 94) |
| Like mounts, `--calls netcdf4 --depth 9`: slowest close | | 3.08 (2.92 to 3.36) |

So libraries gain 9%, and mounts nothing.

A second run, in the same way, compared b032efdd with f81cbebd at depth 9, like mounts. Each cell has the three first rounds, and then the three second ones.

| `--calls` | slowest close before, s | after | slowest create before, s | after | requests a rank in the second round |
|---|---|---|---|---|---|
| `exclusive` | 2.07 to 2.44; 1.93 to 1.98 | 2.21 to 2.33; 1.86 to 1.91 | 1.36 to 1.76; 1.20 to 1.29 | **1.56 to 2.11**; 1.21 to 1.24 | 2.8, and now 2.8 |
| `fortran` | 2.33 to 2.60; 2.31 to 2.34 | 2.20 to 2.34; **2.02 to 2.06** | 1.66 to 1.94; 1.57 to 1.67 | 1.73 to 2.14; 1.34 to 1.40 | 3.9, and now 2.8 |
| `netcdf4` | 2.95 to 3.14; 3.02 to 3.38 | 3.09 to 3.24; 3.09 to 3.24 | 2.16 to 2.36; 2.27 to 2.61 | **2.86 to 3.13; 2.75 to 2.90** | 6.1, and now 5.1 |

**Fortran's second round gains 12%. netCDF-4 gains nothing, and its slowest create is a fifth to a third later.** It takes 1.4 to 1.7 times `exclusive`'s time, where the aim is 1.3.
Its ranks send 5.1 requests here and 3.04 in a small run. The excess grows with a run's length, also at depth 1, so lapsed leases or lapsed promises to keep locks are the suspects. That guess was mostly wrong.

### What the excess is

The benchmark's figure counts every message that a client sends. These are second rounds of ce697046 in the same shape, on a machine with a load average of up to 58:

| for a rank | messages sent | requests at the shards | of those, for the path | the generator's CPU |
|---|---|---|---|---|
| `exclusive` | 2.86 | 2.27 | 0.27 | 134 µs |
| `netcdf4` | 5.17 | 3.26 | 0.25 | 245 µs |

So a node walks its path once, and renewals and promises to keep locks together are 0.02 requests a rank. By the code, the other messages are demands for credit, heartbeats and wishes for renewal, and for netCDF-4 each file's return of its delegation.
netCDF-4's generator took 2.06 s of CPU in each of its 12 workers, which alone is more than all of `exclusive`'s time on the idle machine. So its ratio there tells more of the clients' code than of the servers.

## The realistic checkpoints

Release builds of ebdbdef6 and of 83b8327c with the [later forecast](paths-and-forecasts.md#splitting-when-the-crowd-arrives), in its first form, ran in three turns on 32 idle cores. Each had its own generator, 8 metadata servers and library clients.
The four workloads are those of the studies of release 0.3, for 2,400 clients and 50,400 ranks. Their rest was cut from 10 s to 4, and their untimed last phases were left out. No result was wrong.

| slowest close, s: median (range) | release 0.3 | now | analysis late by, before | now |
|---|---|---|---|---|
| `bora` | 2.10 (2.06 to 2.22) | 1.61 (1.48 to 1.64) | 0.47 | **0.90** |
| `chinook`, planning | 0.21 (0.19 to 0.23) | 0.21 (0.20 to 0.23) | | |
| `chinook` | 0.68 (0.68 to 0.77) | 0.63 (0.59 to 0.65) | 0.25 | 0.27 |
| `mistral`, eight waves | 1.31 (1.30 to 1.36) | 0.90 (0.85 to 0.91) | 0.14 | 0.14 |
| `mistral`, draining | 2.30 (2.28 to 2.30) | 1.61 (1.59 to 1.72) | 0.36 | 0.18 |
| `zonda` | 1.10 (1.07 to 1.32) | 0.63 (0.61 to 0.78) | 0.32 | **0.47** |
| in all | 7.70 (7.68 to 8.10) | 5.55 (5.41 to 5.88) | | |

**That is 28% less, where the aim was half,** and it includes whatever the generator gained. Analysis is later beside two of them, probably because no head start idles the servers any more.

Ten shapes of empty files ran too, with 2,000 clients and 42,000 ranks. Their medians hardly moved, and every range overlaps the old one:

| s | release 0.3 | now | | release 0.3 | now |
|---|---|---|---|---|---|
| `plain` | 0.15 | 0.16 | `one-inode` | 0.12 | 0.14 |
| `same-mkdir` | 0.06 | 0.07 | `slabs` | 0.33 | 0.31 |
| `stat-first` | 0.27 | 0.27 | `many-directories` | 0.37 | 0.37 |
| `listed-first` | 0.29 | 0.25 | `search-path` | 0.64 | 0.67 |
| `rename` | 0.34 | 0.37 | `housekeeping` | 0.49 | 0.49 |

## Beside deletion and a flood

This is one run of ce697046 with 4 servers and 25,200 library ranks of 4 KiB, at a load average of about 50. A first checkpoint closed in 0.39 s.
Nine more took 0.35 to 0.64 s, each beside the deletion of the last by 100 clients, which took 0.65 to 1.19 s. Five beside a flood of creates took 0.66 to 0.88 s.

Each unlink cost about one recall. The new checkpoint renews the leases under which the old files' writers and readers hold their locks. Giving such locks back unasked was not tried.

## Commits that travel with creates

A profile of one burst like mounts, in steps of 0.1 s, showed two phases: 1.4 s of creates with nearly idle disks, and then 0.7 s of data. A rank took 370 µs of CPU: 128 in the generator and its clients, 107 in the network threads, 88 in the shards' and 31 in the log's. No function of ours took over 3 µs by itself.

The trial above without a head start had lost because each commit cost a packet of its own at every hop. So a small file's commit now goes with its mount's next create, and its reply with that create's (0ef7f310).

Release builds of ebdbdef6, and of 0ef7f310 with the switches of 31581795, ran in three turns on 32 idle cores, in the shape above. Each cell has the median and the range of six rounds. The host held back the cores in the first and third turns of the later build.

| like mounts | generator's workers | slowest close, s | slowest create, s | servers' CPU for a rank, µs |
|---|---|---|---|---|
| release 0.3 | 12 | 1.76 (1.70 to 1.88) | 1.07 | 332 |
| commits wait, as before | 12 | 1.94 (1.81 to 1.98) | 1.21 | 337 |
| **commits travel with creates** | 12 | 1.56 (1.41 to 1.90) | 1.56 | 322 |
| release 0.3 | 20 | 1.71 (1.56 to 1.81) | 1.02 | 331 |
| **commits travel with creates** | 20 | **1.43** (1.35 to 1.62) | 1.43 | 283 |
| that, with two network threads | 20 | 1.39 (1.31 to 1.46) | 1.39 | 266 |
| that, but four threads that write a reply without waking its connection's task | 20 | 1.45 (1.37 to 1.47) | 1.45 | 284 |
| both, and an entry every 10 ms, not 5 | 20 | 1.31 (1.23 to 1.39) | 1.31 | 244 |
| both, and half the linger for lone requests | 20 | 1.35 (1.20 to 2.67) | 1.34 | 257 |

The change takes a fifth off the slowest close by itself. With equal workers that is 0.84 to 0.89 of release 0.3's time, where the aim is 0.5. **The slowest create is now as late as the slowest close,** which we accept because a job resumes at its last close.
Libraries, which it does not touch, closed in 0.91 s (0.80 to 1.07) against 0.97 (0.90 to 1.11), and their slowest create was 0.48 s against 0.30.

The generator's default is now up to 20 workers. That is no gain of the file system's. Fat link-time optimization showed nothing in four rounds on a busy machine, and took 9 minutes to build.

**A question for separate machines:** does the rule still gain where each server has 31 peers and cores of its own, and what do two threads, longer entries and shorter lingers do there? One machine cannot tell, as the generator takes a third of its cores, and 8 servers' batches are four times as full. It takes 32 servers and 20 machines of clients.

### At full scale

The same build ran on 32 metadata servers with three replicas and 20 machines of clients, all of 4 cores: 19,200 modelled mounts and no real one, 403,200 Fortran ranks of 4 KiB, and no analysis or deletion. Every file was read back, with no error. The echo took 0.38 to 0.44 s. Such machines differ in speed by up to a factor of two, and their traffic goes through tunnels.

| | slowest close of each round, s | slowest create |
|---|---|---|
| commits travel with creates | 2.39, 2.64, 2.68 | within 0.03 s of the close |
| commits wait (later rounds of that file system) | 2.65, 2.55, 2.88 | 2.54, 2.48, 2.53 |
| commits travel, two network threads | 2.39, 2.63, 2.20 | |
| that, and an entry every 15 ms | 2.76, 2.34, 2.24 | |
| libraries, exclusive creates | 1.68, 1.66 | 1.06, 0.85 |

**The rule's gain is within the noise here,** since the head start did not hold in the first place. Creates ran at a flat 250,000 a second, which is a round trip of 77 ms. The two servers that we sampled were idle for a third of that time, and Shoal's own threads took 1.1 of their 4 cores.

**The next question:** is the round trip made of our own lingers? Then shorter ones raise the rate, and otherwise the machines' packets are the limit.

**A second set of machines did not answer it.** They were slower and sped up as we measured: the echo took 1.41, 0.79 and 0.61 s in the first three rounds, and we failed to repeat it in the later rows. All rows have two network threads, and ran in this order:

| | slowest close of each round, s |
|---|---|
| as above | 6.12, 4.72, 4.35 |
| three eighths of the linger | 4.40, 3.73, 3.16 |
| replies written at once, and an entry every 10 ms | 3.01, 3.58, 3.74 |
| that, with files of 100 bytes | 3.24, 2.76 |

So no constant was changed, and [a later trial](round-trip.md) timed each stage. A sync took 1 ms on average, and files of 100 bytes were only a little quicker, so the limit is neither the disk nor the bytes. It lies in the 21 round trips of six hops each.

## Not built, or not settled

- **Two network threads** took 12 to 15% off the servers' CPU on the idle machine. On servers of their own they showed neither gain nor loss. They might cap a quicker network or TLS, so four stay.
- **A nap of 250 µs before a busy network thread sleeps,** to take packets in batches: 249 to 358 µs a rank against 290 to 307, on the busy machine.
- **Small files on the object servers** were [tried before](packs.md#4-kib-stays-inline), and saved the metadata servers 15%.
- **Bytes kept out of RocksDB** would save most of the 58 µs and half of the disk's writes, but all after the burst. It needs a new format on disk, with its own reclaiming, scrub and snapshots.
- **Analysis** at 50,000 operations a second had a p99 of 169 to 194 ms beside libraries, and 510 to 636 ms beside mounts. The generator's own delay had a p99 of 76 to 603 ms, so that machine cannot judge the shards. Shorter lingers, entries and windows changed nothing.
  By the code, a relay lingers by its whole load, so a light job's batched replies can wait 60 to 160 ms. Lingering by each job's own load was not tried.
