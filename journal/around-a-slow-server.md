# Around a slow server, with no change of leader

**In force,** but [one planner](one-planner.md) has replaced the rule for shedding. It ends the head start and the pairing of [who-goes-first.md](who-goes-first.md), which served creates in a row.

**The problem.** At full scale [one starved server made each tail](where-the-time-goes.md#why-the-last-were-last), and half of a server's CPU went to its network.
A rank's 4 KiB cross four times: to the relay, to the leader, and to two followers. Of the seven ends of those at servers, a relay has two, a leader three and the followers two.
A starved server must go on leading until its leads are handed over. Its other four sevenths can leave at once.

## The options

| option | verdict |
|---|---|
| The relay sends the bytes to all three replicas | Not built. They still cross four times, and a slow relay has more to do. |
| Clients send to the leaders | Not built. A node's 21 names have about 16 leaders, so a server would need 10,000 connections, and each packet would carry one file. |
| Consecutive numbers in names hash to one shard, and the client dials that | Not built. It saves a crossing only for such names, changes a directory's format, and leaves a slow leader's share as it is. |
| Each follower stores half of the bytes | Not built. A commit would need both followers. |
| **A leader feeds only a quorum,** and the spare follower catches up after the burst | Kept (`raft::consensus::feeding`). |
| **A relay that lags sends its sessions elsewhere,** when they ask for credit | Kept, in its second form. |

So the bytes cross three times while a rank waits, and the fourth time afterwards. **That is not three times in all.**

## One machine could not tell

In the scale model, on a busy machine, one server of eight had half its CPU. The median close was 1.07 s without either change, and 1.13 with both.
`perf` showed why: over loopback that server spent three quarters of its burst as a leader.

**A question for separate machines:** what do the two gain where a network costs a server half of its CPU, and how late may a commit be before all followers are fed?
It takes 8 servers and 8 machines of clients, of 4 cores each, which gives each server its load of the full scale.

## On separate machines

A trial build on d2798b3c switched its variants between runs of four rounds, on one file system: 4,800 libraries, 100,800 ranks of 4 KiB, and three replicas. The echo mostly took 0.2 to 0.3 s. Every file of these rounds was read back.

| even servers | slowest close of each round, s |
|---|---|
| Neither change, first and fifth run | 1.14, 1.03, 1.11, 1.16; 1.14, 1.05, 1.11, 1.09 |
| **A quorum is fed,** and all only after a commit of 1 s | **0.89, 0.92, 1.30, 0.92** |
| That, and small files need no credit | 0.84, 0.85, 0.87, 0.87 |
| That, and replies gather three times as long | 0.91, 0.96, 1.02, 1.20 |
| No credit alone (one server was stood down in the second round) | 1.05, 3.46, 1.18, 1.19 |
| No credit, and all are fed after a commit of 100 ms | 1.03, 1.09, 1.54, 1.01 |
| A quorum is fed (100 ms), and relays shed | 1.12, 1.17, 1.01, 1.09 |
| A quorum is fed (1 s), and relays shed | **1.27, 1.33, 1.52, 1.56** |

| one server loses 55% of each core to a real-time task | slowest close, s |
|---|---|
| Neither change | 2.41, 3.16, 3.11, 2.79 |
| **Relays shed** | **2.34, 2.39, 1.94, 1.80** |
| That, and a quorum is fed (300 ms), on disks that were filling up | 1.79, 2.51, 1.74, 2.78 |

We had planned four more runs. But no round deleted its files, and the 8 GiB disks were full after 50 rounds.

**Feeding a quorum takes a fifth off the close by itself.** Our first guess, that a commit of 100 ms shows a slow follower, was wrong: in a burst most commits take that long, and the gain was gone.
So the spare follower is now fed when *nothing* has been committed for 200 ms, or a commit takes 600 ms. Credit costs about a twentieth, and stays: data that waits in the client can still take another relay.

A later rule spares nobody while the leader's own sync is 100 ms late, since [even disks were stood down](bugs/even-disks-stood-down.md) without it. The runs above did not have that rule, and **its cost to the gain has not been measured.**

**Shedding takes a quarter off beside a starved server, and its first form (ff2f2692) cost even servers up to a half.** That form compared backlogs alone, and then sent every session away for 500 ms.
After four rounds, three of eight sound relays had lost most of their sessions, and the others had 60% more.
The likely cause, by reading: each session's first create goes to the directory's home shard, so that server looks slow for a moment, and each round has another home.
The second form takes the verdict of the planner that moves leads, which also compares the pace and needs 100 ms of it. Sessions that were sent away now return after a lull of 1 s, not 10.

## What it costs

- The third copy of a confirmed file may be 3 s late, where it was milliseconds. A close has only ever waited for two.
- A leader that dies in a burst is followed by the member that it fed, which must first send the other what it lacks.
