# The mounts that came late

**In force in part.** The changes to the generator and the client stand. A mount's creates now [go side by side](creates-side-by-side.md), and the head start [was deleted](around-a-slow-server.md).

**The problem.** With every client [like a mount](mounts-at-scale.md) and 240 of them real, 6a11370 took 3.89, 1.80 and 3.02 s to the slowest create,
with 99% done by 2 s. 4b3487a had taken 1.88, 1.58 and 1.51 s on other machines. We suspected the real mounts, one relay, and the commits between the two.

All figures are from virtual machines of 4 cores, with 4 KiB a rank. Full scale is 32 metadata servers, 3 object servers and 20 client machines; quarter scale is 8, 3 and 5.

## What a trace showed

A throwaway build noted each create at its client, its relay and its leader. At full scale the code of 7d3a93f took 1.84, 1.70 and 1.55 s, so the commits in between had cost nothing that we could see.

- **The last were the modelled mounts of the slowest client machine,** in every round and at both scales. The real mounts were done 0.2 s before them. No relay or shard stood out,
  and a mount sent 21.1 to 21.3 creates, so redirects and repeats were no cause.
- **The creates ran at 400,000 a second, with the servers 40% idle.** A round trip took 45 ms: 10 between client and relay, 20 between relay and leader, with both lingers, and 15 at the leader.
  In a later run a sync took under 1 ms, so nearly all of that is these machines' network. At quarter scale the three were 13, 7 and 5 ms.
- **In the first round a client sent its first create after 0.42 s, and later after 0.21.** Two fifths of a client machine's time then went to zeroing new pages, much of it for the 252 threads of the real mounts' ranks.

## The head start ended where the checkpoint did

A relay's 600 sessions earned a [head start](credit.md) of 1.8 s. Then 1.6 GB of data came, whoever was still creating. A slow client machine had to send its share of that too, between its mounts' remaining
creates, and those ended with the last close. So a checkpoint of a little under 2 s was one of 3 or 4 on a slightly slower machine, which is the two peaks that we had [met before](serial-creates.md).

It is now twice as long (e9f0f46). At quarter scale, on one set of machines, with twelve busy loops on one client machine for the slow rows:

| | slowest create of each round, s | slowest close |
|---|---|---|
| one slow machine, before | 3.44, 3.33, 4.08 | 3.45, 3.33, 4.08 |
| **after** | **2.38, 2.77, 2.79** | 3.41, 3.91, 3.88 |
| all alike, before | 1.53, 1.31, 1.11 | 2.71, 2.24, 2.15 |
| **after** | **1.26, 1.09, 1.17** | 2.64, 2.10, 2.08 |
| library clients, before | 0.37, 0.42, 0.42, 0.49 | 1.23 to 1.35 |
| after | 0.33, 0.36, 0.36, 0.44 | 1.10 to 1.39 |
| 60 preloaded mounts among them, before | 0.51, 0.41, 0.44, 0.45 | 1.35 to 1.44 |
| after | 0.49, 0.45, 0.44, 0.42 | 1.34 to 1.48 |

"After" has the next section's changes too. The head start still ends 75 ms after the creates do, so a prompt checkpoint pays nothing. A job of that size that never stops making files waits 3.6 s for its first data, once.
**This does not make a slow client machine fast.** It keeps the figure at what that machine needs. We did not trace the run of 3.89 s itself: it has the same shape.

## A change to the generator, and one to the client

- **The generator starts the threads of real mounts' ranks, and faults in 12 KiB for each rank, before the barrier** (599e4d3). A job's ranks are running by then, and real nodes fault in their few pages side by side.
  It does so for library clients too, so first rounds before and after it do not compare. An [earlier try](mounts-at-scale.md#each-change-by-itself) had left the threads out. One large block did not do
  either, since the allocator keeps it apart from small ones.
- **A rank that waits for another's question** held 3 KB for asking it itself, three times on its way to the directory. With that and some rare branches boxed, a waiting lookup takes 2.8 KB and not 6.1 (5d1cb67).

## Tried at full scale, and not kept

One cluster, a variant to a round, each twice. This build had the longer head start and the threads, but the large block. Its first round, as shipped, took 1.80 s.

| linger for each lone request, µs | an entry waits until it is this share of the records in flight | median create, ms | slowest, s |
|---|---|---|---|
| **16, as shipped** | **never waits** | 669 (and the first round) | 1.35 |
| 16 | a quarter | 689, 640 | 1.43, 1.33 |
| 16 | a half | 669, 658 | 1.43, 1.34 |
| 8 | never waits | 739, 706 | 1.50, 1.44 |
| 8 | a quarter | 722, 740 | 1.48, 1.48 |
| 8 | a half | 662, 690 | 1.38, 1.39 |
| 4 | a quarter | 710, 737 | 1.70, 1.43 |
| 32 | a quarter | 737, 697 | 1.47, 1.41 |

- **Less lingering is no quicker,** nor is more. So the longer linger, which was [unproven](mounts-at-scale.md#each-change-by-itself), stays.
- **Fewer entries.** A server wrote 3,000 a second, of four creates each. Nagle's rule made them 500 to 900, and took a tenth off a create's time at its relay, but nothing that we could tell off the checkpoint.
- **Link-time optimisation** made no difference to the generator's CPU on a busy machine, and takes minutes.

Library clients took 0.40 to 0.52 s on that cluster.

## At full scale, as shipped

Six rounds on one set of machines took 1.11 to 1.27 s. **Those machines were quicker than the ones that gave 3.89 s:** library clients took a median 0.47 and 0.52 s on them, and 0.67 on the others.
So this run does not tell how much of the gain is the head start's, the generator's or the machines'. The table above is the evidence for the first two.

## One machine

403,200 empty files like mounts, 8 metadata servers, 32 cores whose host was busy; three runs of three rounds each, in turn. Before, 4.81 to 6.15 s; after, 4.46 to 6.62. **The limit of 4 s is missed, and nothing is gained.**
The busiest of the generator's 12 workers was running or waiting for a core throughout. 24 workers did no better: 3.80 to 5.71 s, against 4.17 to 5.51 in turn with them.
A rank costs the generator 125,000 instructions with 4 KiB, and no function of ours has a tenth of them.

## A sick server, at quarter scale

Library clients. The fault began 0.4 s or less before the second round's barrier.

| | slowest create of each round, s | slowest close in the second |
|---|---|---|
| link at 100 Mbit/s, four runs | 0.30 to 0.42; **2.97 to 4.08**; then 0.35 to 0.47 | 3.89 to 4.66 |
| disk at 5 MiB/s | 0.36, 0.39, 0.54, **1.56** | 1.31 |
| again, on a new cluster | 0.35, 0.53, then six of 0.39 to 0.48 | 1.54 |
| power lost | 0.64, 1.05, 0.33 | 2.28 |

The barrier of the last row came 0.5 to 1.2 s after the loss. **The 1.56 s is unexplained:** about one shard's share of the creates trickled in, on a cluster that had taken 17 checkpoints.

**After the link was restored, a close took 9.7 s,** in the round in which the server got its leads back. The late closes were 1,650, which is one relay's share for one server, and they came 28 at a time, every 300 ms.
So one connection was paced at 3 Mbit/s. We take it that TCP (here BBR) kept to the rate that it had learnt on the thin link, as it does for 48 round trips, and an idle connection makes none.
Servers now dial anew the relay's and the entries' connections of one that is well again (885880a). **That is inferred, and the cure is not proven:** we did not catch such a connection with `ss`.
The old code stalled in one of two tries, and the new in none of two.
