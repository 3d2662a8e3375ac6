# A checkpoint's data waits in its clients

**Replaced** by [credit](credit.md).

**The problem.** Three targets were missed at full scale: analysis beside a checkpoint, real mounts, and
files too large for the inode. One experiment tied them together. On 6 metadata servers and 8 client
machines, each as loaded as in the full run, we made the checkpoint's files empty (the analysis tree was
smaller too, 390,000 files against a million):

| | empty | 4 KiB |
|---|---|---|
| analysis p99 during the checkpoint, ms | 147 to 233 | 503 to 721 |
| slowest create with 40 mounts, s | 1.54, 0.72 | 1.80, 1.80 |

Relays already held commits back behind creates. But by then the bytes had crossed the network, in
front of other clients' small requests. Nothing overtakes in a socket.

**Chosen.** A reply tells a client that its burst was part of a storm. The client then *offers* its data
and waits. The relay invites it when the storm is over, 8 MiB at a time (`relay::gate`). It costs a client
one more packet each way, and nothing outside a storm.

All figures below are from virtual machines whose hosts took up to 60% of their CPU time, unevenly.
Two runs of one variant often differ by a third, so only runs that took turns are compared.

## What it gains, and what it costs

16 servers, 7,200 clients, old files being deleted; two runs of three rounds each, in turn. One server had
lost two thirds of its CPU.

| | slowest create, s | slowest close, s |
|---|---|---|
| before (19424ce) | 0.97 to 1.39 | 2.7 to 3.3 |
| invitations (d0acf81) | 0.80 to 1.06 | 2.6 to 4.9 |

**The closes pay.** Data no longer flows while the creates do, and a starved server cannot start early.
We took that, since the create is the number that matters. With that machine replaced, ten rounds gave
0.56 to 0.81 s and 1.6 to 2.2 s. On one idle machine, 19,200 clients and 8 servers on tmpfs, three runs of two rounds in
turn, both gained, though that also has the [packed rows](bursts.md#packed-rows):

| | slowest create, s | slowest close, s |
|---|---|---|
| c4a5869 | 1.49 to 3.35, median 1.98 | 3.7 to 5.5, median 4.2 |
| dd7b0b6 | 1.18 to 1.73, median 1.30 | 3.3 to 3.9, median 3.5 |

**The window's size** was not settled cleanly. On 6 servers, 4 and 8 MiB could not be told apart. With 4, one
recovery storm on a shared machine closed in 7.5 s against its limit of 5; with 8, runs on tmpfs took 4.3 to
5.2 s. Those were of different commits and did not take turns. An offer also passes a full window after 1.5 s,
which was meant to help a starved server and did not visibly do so. It has [since been bounded](crowds.md#the-gate-had-the-same-flaw).

Later we starved one of four virtual machines with eight busy loops, and ran four rounds twice for each setting, in turn. With
a shard's window and the gate's at 1 and 8 MiB, 4 and 8, and 4 and 24, the median slowest close was 4.7, 5.1 and 4.5 s.
There the windows made no difference that we could tell.

## Mounts

A mount's creates come one at a time, so they are still going when the bursts are done and the gate
opens. Each then took 80 ms, which is the window divided by the rate. With 40 mounts and 6 servers, in four
series, each of which also ran the second row:

| tried | slowest create, s | slowest close, s |
|---|---|---|
| no invitations | 1.15 to 1.94 | 1.2 to 2.0 |
| invitations, window of 4 or 8 MiB | 1.05 to 2.06 | 1.2 to 2.2 |
| a quarter of the shards' own window for data | 1.16 to 2.23 | 2.2 to 3.1 |
| both windows smaller | 1.21 to 2.26 | 2.0 to 3.2 |
| the gate shut for 250 ms longer | 0.82 to 1.91 | 1.6 to 2.7 |
| **lone creates keep the storm going**, for up to 500 ms | **0.78 to 1.36** | 1.8 to 2.7 |

Smaller windows only lowered the rate. The last row costs nothing where there is no mount. It first
counted any lone *change*, and the clients that delete old files then held every checkpoint's data back.

One mount in these runs would stop for just a lease. It had looked its names up before the directory
split, was slow to give the locks back, and the new stripes made its own creates wait them out. A client
that brings a name to its new stripe has shown that it is done with that lock (d407d01).

## Wrong guesses

- **Congestion control.** The machines use BBR, whose pacing we suspected of the long tails. Cubic gave the same.
- **Huge pages.** Zeroing them was 29% of a client machine's time during the creates. One run without them
  looked far better; three in turn showed no difference.
- **Gathering an analysis client's queries** for 25 ms during a storm (eed2d87, removed in 75c0500):
  slowest create 0.69 to 1.14 s, against 0.63 to 0.81 s without. One run of five rounds each.
- **A reader must not wait for the gate.** The commit that answers a recall was held past its lease, and
  another client's `stat` missed a live writer's bytes. A review found it before the fault runs did.

Invitations did nothing for files too large for the inode, whose bytes pass no relay. That is
[the next story](crowds.md).
