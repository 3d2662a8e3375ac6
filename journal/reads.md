# The way of a read

**In force.** [The architecture](../docs/design/architecture.md#the-way-of-one-read) and [flow control](../docs/design/flow-control.md#lookups) describe it. The gathering thread now serves [datagrams](packets.md#lookups-as-datagrams) in place of connections.

**The problem.** At full scale [analysis alone took 40% of every server](where-the-time-goes.md#analysis-did-not-keep-up). Beside a checkpoint its median took 0.1 s, its p99 took 45 to 102 s, and 3,764 operations failed.

All figures here are from one machine with a load average of 40 to 110, on which equal runs differ by a third. None is from separate machines.

## Why some reads waited for minutes

Analysis is an open loop with up to 256 operations for each client. When one shard falls behind, all of those come to wait for it: half a million, or 100 s of its work. The other shards stay quick, and so does the median. Three things then made it worse.

1. A full queue refused requests, and each came back within 1.6 s. So the shard was offered many times its capacity in repeats, and who got in was a lottery.
2. A request that had waited for 10 s was sent again, and each copy took a place in the queue.
3. A reply that takes over a second brings a lease that has already ended. The shard then no longer counted as in use, so no renewal went to it, and every path through it cost more requests.

That is by reading the code. The first two were reproduced with real sessions and relays, and a modelled shard that pays as much for a refusal as for an answer (`routing/lookups.rs`). Ten sessions offer three times its capacity for 72 s.

| | operations that fail, of 43,200 | clients' packets for each | a bystander's longest wait |
|---|---|---|---|
| No window | 42,173 | 14.8 | 129 s, and it fails |
| A window, and a queue with room | 0 | 0.27 | 0.4 s |
| A window that leaves refusals to their own timers, and a short queue | 43,177 | 0.62 | 120 s, and it fails |
| A window that repeats refused lookups itself, and a short queue | 0 | 0.35 | 0.6 s |

The third row was the first design. No answer came, so no window shrank, and the repeats of the first windows alone filled the shard.

A first guess blamed the readers' flight from their direct connections to their relays. That doubles the packets, and it is gone for lookups that come at their own pace. But it cannot make a wait of minutes.
**An open loop beyond a shard's capacity still falls behind without bound.** It now does so in order, in its own clients.

## What a read costs

`benchmarks/analysis-cost.py` gives four servers their full-scale share. CPU is in µs of all metadata servers for each operation, with idling. Each pair ran in turn on the same eight cores. Each row has the changes above it too.

| change | CPU | release 0.5 | threads run for each operation (0.5: 1.2 to 1.4) |
|---|---|---|---|
| Lookups between turns, and rows that stay across saves | 116 | 120 | 0.96 |
| Steady readers on a thread of their own | 89 | 117 | 0.67 |
| That thread gathers for 1 ms | 80 | 117 | 0.42 |
| Subdirectories are remembered, and bytes are read from the page cache without a turn | **59, 73** | 115, 112 | 0.30, 0.34 |

The first three rows ran on tmpfs. The last ran on a disk, and also has [the bytes in the log](../docs/design/values.md), so it does not show its two changes by themselves.

- **Answering on the network's threads gained nothing alone.** Those threads wake each other to share work, and many lookups still needed a turn: a first open for its bytes, and a roaming client's for a scan of subdirectories.
- Gathering for 2 ms gave 87, and a median of 2.9 ms. With 1 ms the median is 1.8 ms, against 1.3 without.
- Of the 44 to 50 µs on the gathering thread, over a third is the kernel's, with the loopback's delivery to the client. RocksDB's first reads and the trees of cache locks take about 4 each. The rest is spread thin, as the caches are cold. A study put the roofline of a lone request at 9.

## The way past a burst

`benchmarks/scale-model`, case `even`, with `--analysis --delete`. One build ran with switches, two variants at the same moment. Each cell has the median of all rounds, and their range.

| | rounds | analysis's p99, ms | close, s |
|---|---|---|---|
| Before (8eb27889), in a run of its own | 4 | 466 (390 to 622) | 1.33 (1.30 to 1.51) |
| Lookups between turns, and turns that end early | 12 | 93 (72 to 268) | 1.20 (1.01 to 1.38) |
| **That, with the readers' threads and lane** | 12 | **45** (26 to 58) | 1.19 (0.83 to 1.80) |
| The same, but no turn ends early | 4 | 46 (38 to 50) | 1.31 (1.06 to 1.54) |
| The same, with `Control` and the relay's reminders on an express thread (01a960f2) | 16 | 48 (25 to 75) | 1.49 (0.90 to 2.19) |

The last row lost. The likely cause is that the deletion's recalls and releases then woke a thread each. The fourth row shows no gain from ending turns early. That stays for real servers, whose threads wait for a core several times as long as they run.

## Not built

- **Access times in rows of their own.** A second's worth already share one record, but each replica rewrites each inode. Rows for whole batches would only put that off, and every listing, change and purge would have to consult them. All work of the shards' threads is now 7 to 11 µs of an operation, which bounds the gain.
- **Reading from the disk between turns,** while it seems quick. A disk that hangs would then take the network's threads with it.
