# Floods of changes

**In force.** Its last section is outdated: reads now have [a way of their own](reads.md).

**The problem.** With [fair queueing](credit.md#turns-are-not-fair) a checkpoint still took 5 to 11 times its quiet time beside another
job's creates, and a lone `mkdir` had a p99 of 200 ms or more. The queues order only the time that a leader's thread spends taking a request in.
Applying it on three replicas, saving and compacting come later, and there nothing overtakes.

All figures are from virtual machines with 4 cores each and a round trip of 2 to 3 ms, in the shape of `benchmarks/noisy-neighbour.sh`: 4 metadata
servers, and 2,400 clients of 21 ranks that write 4 KiB, which is each server's part of the full job. The flood is 240 clients with 100 operations under way each.
The lone user makes a directory and lists its parent 20 times a second; its p99 is of the calls *between* checkpoints. **A run has only two to nine rounds
beside the flood, and the hosts are noisy.** Rows compare only within a table, and half as much again means little. On this small cluster the old code did
better than on the 16 servers that gave 5 to 11 times; we did not have those again.

## A fixed window for each job (284ffd9)

The first attempt charged a job for the log's time as well as the thread's, and let it have 50 ms of work in the log, divided by its price. It passed in
the simulator, where a flood fills a slow disk. A quiet create took 0.33 to 0.58 s here.

| | flood, a second | slowest create, s: median (worst) | `ls`, `mkdir` p99, ms |
|---|---|---|---|
| no window | 89,000 | 0.69 (0.82) | 115, 239 |
| fixed window, three runs | 53,000 to 66,000 | 0.62 (1.66), 1.91 (3.16), 0.61 (3.30) | 43 to 79, 102 to 146 |
| a third as wide | 44,000 | 1.49 (2.38) | 15, 59 |

The user gained and **the checkpoint lost**: the narrower the window, the more. In the slow rounds the creates trickled in until the last close. By our
reading the window had closed on the checkpoint itself, since on crowded cores its work takes longer, which raises its price, which makes it take longer still.
The window also slowed a flood that was in nobody's way.

## One window, sized by delay (314e900)

Sampling each thread showed what a slow moment was made of: not a deep log, but turns of 60 to 170 ms of which 5 to 20 were computing. Followers were catching
up on what they had [put off](closes.md#work-that-nobody-waits-for), while RocksDB saved and flushed. No leader can count that work, as much of it is on other
machines. But it can see the result, which is that its entries take longer. So floods are now what LEDBAT makes of a download: they have a window that
shrinks when the log is slow, whoever made it so. A surge no larger than a checkpoint has no window, and nor has a job that is alone.

Two clusters side by side, with a quiet create of 0.29 to 0.53 s:

| | flood, a second | slowest create, s: median (worst) | `ls`, `mkdir` p99, ms |
|---|---|---|---|
| before | 127,000; 147,000 | 0.63 (0.63); 0.88 (1.28) | 76, 96; 123, 358 |
| **delay of 10 ms** | 84,000; 97,000 | 0.53 (0.65); 0.51 (0.65) | 73, 139; 35, 64 |
| that, and background threads at `nice` 10 | 69,000; 113,000 | 0.57 (0.90); 0.65 (0.84) | 31, 90; 49, 119 |
| and a turn applies 32 KB, not 128 | 111,000; 108,000 | 0.47 (0.54); 0.52 (0.57) | 53, 256; 39, 69 |
| `nice`, and a delay of 25 ms | 122,000 | 0.56 (0.63) | 86, 149 |
| `nice`, and no window | 127,000 | 1.14 (1.71) | 36, 151 |

**The flood pays** up to a third of its speed while any other job is about. `nice` is left out: it shows no clear gain, a saver that starves stops its
shard, and a server that restarts itself from such a thread would stay at that priority.

Three faults of the controller showed in tests, before any machine ran it:

- A flood that the window held back for a second had "paused", and so was let in whole.
- The base delay began as the first sample, and crept up all the time. On one simulated shard it stood at 54 ms, where 7 were true. Now it starts at nothing,
  and creeps only while the window is near its least.
- When it crept only *at* the least, it stopped just where the window would not grow, and a slow disk stayed idle for good.

A surge first became a flood after 2 s. The simulator's lone user then met the end of its backlog, and waited 100 ms. It is 1 s now; the count is what spares a checkpoint.

## A listing sorted everybody's names (564fb8c)

Recent writes are kept unsorted until somebody scans, and then *all* were sorted, on the shard's thread: beside a flood, some hundred thousand rows for an `ls` of twenty. Now only the
rows whose prefix hashes like the scan's are. We found this by reading and expected it to be the main cause. It was not: the first of the fixed window's three runs is without it, the others
with, and they are no better. It stays because it bounds what one `ls` can cost the rest.

## Where it stands

One cluster, in turns: 314e900 with the trial of the next section, and the same without this page's changes. The checkpoint's quiet create took 0.22 to 0.33 s.

| beside | | a second | slowest create, s: median (worst) | `ls`, `mkdir` p99, ms |
|---|---|---|---|---|
| creates | before | 130,000 | 0.59 (0.66) | 120, 234 |
| | now, two runs | 95,000; 142,000 | 0.64 (0.68); 0.38 (0.40) | 40, 137; 35, 262 |
| stats | before | 176,000 | 0.40 (0.42) | 16, 58 |
| | now | 171,000; 166,000 | 0.42 (0.50); 0.64 (0.89) | 16, 37; 32, 91 |
| unlinks | before | 40,000 | 0.49 (0.75) | 95, 437 |
| | now | 43,000; 38,000 | 0.55 (0.67); 0.71 (1.10) | 108, 282; 81, 299 |

- **Beside creates** the median is 1.1 to 2.2 times the quiet one in four runs. A run's worst close was 1.2 to 3.0 s, against 2.7 to 3.1.
- **Beside stats** it is 1.4 and 2.6 times, of two rounds each.
- **Beside unlinks nothing is gained:** 1.9 and 2.8 times, and single rounds over 4. Our guess is that an unlink which waits for a recall has left the window before it enters the log.
- **`mkdir` misses 100 ms** beside creates and unlinks. During a checkpoint its p99 is 150 ms and more with no flood at all.
- No log tells of a server that was stood down.
- **A quiet checkpoint** took the same time: a median of 0.32 s against 0.30 in 15 rounds each. But all servers' CPU for a file, with its close, reading back, listing and saving, was 260 to 282 µs
  against 233 to 256, higher in each of three pairs. We have not found why. RocksDB's threads and the heartbeats, which are unchanged, rose as much as the shards', and only the new build had tracing in it.
  The buckets are the first suspect.

At full scale it is worse: [2.67 s beside creates and up to 2.70 beside unlinks](results/checkpoint.md#beside-a-flood), six times the quiet figure. We did not trace that.
A first try there, with cleaners as well, did not finish its 13 rounds in the 120 s that we had allowed: a round took 10 to 15 s.

## Analysis during a checkpoint is not cured

250 of the clients made 25,000 operations a second, with no flood. Their p99 during a checkpoint was about 500 ms with two machines for the clients, which were saturated, and 170 to 280 with three.
In other runs a lone `ls` had a p99 of 15 to 110 ms with the checkpoints included, so the shards' queues are not the main cause. We suspected that a query lingers with its session's creates, and had the session class queries apart from changes.
That gave 110 to 470 ms, and `--like mount` 120 to 220 against 120 to 200. It is not kept.
