# 19,200 mounts in under two seconds

**In force in part.** A mount still spares the requests that this page cuts. Its creates now [go side by side](creates-side-by-side.md), and the head start [was deleted](around-a-slow-server.md).

**The problem.** With every client [like a mount](like-mount.md) and 240 of them real, the slowest create took 2.37 to 3.40 s at 2b759f7.
The kernel makes a mount's 21 creates one after another, so each has a packet to itself, and whatever else a mount sends in that time delays all the rest.

## A yardstick

We did not know what the machines charge for 21 round trips from each of 19,200 sockets. `bench checkpoint --echo` sends just those, to servers
that only echo (3f8312c). It takes 0.31 to 0.35 s at full scale. So the network was no excuse, and the limit is 2 s.

## What a mount sent besides its creates

| what | why | now |
|---|---|---|
| Handshakes with the leaders | A session earned direct connections by 16 round trips in 2 s, to any leaders. So a checkpoint that was going well began to dial, for connections that it would use once | Each leader earns its own (7e546d3). A checkpoint makes about one round trip to each |
| A demand for credit for each close | A mount's ranks close one by one, and each changed what it wanted | A demand that grows is told when it has doubled (7f07a26) |
| Deregistrations of empty files | They went a second or two after the close, which in a longer checkpoint is amid the creates. Each is a record in a log | They wait until the client's closes have paused for a second, and five at most (4bf015b) |

The [earlier cure](like-mount.md#what-it-showed) for dialling counted only quick round trips, and kept slow, shallow traffic on the relay for good. Counting by leader needs no such rule.
The price of the third is that an empty file's `stat` must ask its last writer for up to 5 s, where it was 2.

## Each change by itself

A throwaway build had a switch for each. Half scale: 16 metadata servers and 10 client machines of 4 cores, 9,600 clients like mounts,
120 of them real, 4 KiB a rank. All rows are from the same machines, and none had an error.

| | slowest create of each round, s | slowest close | messages a rank |
|---|---|---|---|
| **All of them** | **1.45, 1.19, 1.23** | 2.62, 2.20, 2.28 | 2.48 |
| Without the three above, and without the shared head start | 2.15, 2.01 | 3.36, 3.15 | 3.26 |
| Without the shared head start | 1.47, 1.25 | 2.53, 2.26 | 2.48 |
| Without the longer linger, and with no memory faulted in | 1.46, 1.17, 1.13 | 2.51, 2.17, 2.15 | 2.48 |
| All, and one small entry in flight | 1.42, 1.18, 1.13 | 2.36, 2.13, 2.15 | 2.48 |

So dialling and demands are the whole gain, and we did not tell their shares apart. Deregistration shows only with empty files. On one overloaded machine
(7,200 clients, two turns) holding it back took the messages a rank from 1.77 and 1.85 to 1.19 and 1.20, and the slowest create from 5.0 and 6.4 s to 3.7 and 3.6.

Four guesses gained nothing that we could measure:

- **Faulting in the generator's memory before the barrier** (ea964fc). A first round is 0.25 s slower than the others with it and without. Taken back in 4b3487a.
- **One small entry in flight for each shard,** unless 128 changes wait. A server received 53,000 to 58,000 packets a second where it had 66,000 to 82,000,
  but servers had cores to spare. Library clients' median went from 0.43 to 0.48 s. Not kept.
- **A longer linger for lone requests** when a relay has many (25f1e4f), and **a shared head start,** which lasts while the creates of any relay go on (f681ec1).
  The first is for many peers, and the second for a relay that falls behind, and this cluster had neither. **Both are still there, and unproven:** routing tests show
  that they act, but the run that was to try full scale without them was lost to a mistake in our script, and the figures below were taken with them. They are the first things to try removing.

## Full scale

4b3487a, on 32 metadata servers, 3 object servers and 20 client machines of 4 cores, with a round trip of 2 ms or more. 403,200 ranks of 4 KiB, every file read back, no error.
Such machines differ by up to a factor of two, and these are not those of the 3.40 s.

| clients | slowest create of each round, s | slowest close | messages a rank |
|---|---|---|---|
| **All like mounts, 240 real** | **1.88, 1.58, 1.51** | 3.01, 2.66, 2.54 | 2.48 |
| Library | 0.44, 0.44, 0.51 | 1.40, 1.46, 1.51 | 2.26 |
| Library, c160246 | 0.61, 0.54, 0.52 | 1.60, 1.50, 1.57 | 2.16 |

The target is met, in one run and by 6% in its first round. Library clients were [no longer slower](full-scale-again.md) than at c160246. At half scale their medians of five rounds were 0.43 s and its 0.41.

**What is left** in the last round: 0.2 s pass before the first creates, as each mount asks for the root, for the name and for the directory in turn. Then they run at 450,000 a second for 0.7 s, and tail off for 0.6.
The two servers that we sampled were idle for 39 and 45% of that time, while the busiest of the generator's threads was running or waiting for a core throughout. One thread plays 240 mounts there,
so much of the figure is the generator's. Its profile is flat, with a quarter in the kernel.

**Not measured:** preloaded mounts; creates without `O_EXCL`; and 403,200 empty files like mounts on one idle machine, which took 4.17 to 4.53 s before these changes.
