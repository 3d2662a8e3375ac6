# A scale model in which the slow servers change

**In force** since release 0.6: `benchmarks/scale-model`, and the generator's [account of who was last](../docs/reference/bench.md#who-was-last). The model replaces `benchmarks/slow-server.sh`.

## The problem

A study of release 0.5 (by a model) placed leaders by an idle test of each server's speed. On one machine with one slow server, that halved the close: 2.27 s to 1.17. On 76 machines it changed leaders up to 218 times in one load, and rounds took twice as long as without. Those figures are the study's.
On real machines the starved servers change from round to round. So the model on which the design was chosen lacked the very case that mattered, and a run at full scale costs too much to iterate on.

The generator could not say whose tail it had measured, either. A machine of 600 clients starves as often as a server does.

## What was built

The study's script became the model: eight servers with half a core each, by CPU quota, on tmpfs, and 1,200 clients of 21 ranks. It has a new case, `spells`. A quarter of the servers, drawn anew, keep a third to a half of their CPU for 1 to 5 s, and one more always keeps half.
Analysis and deletion are now flags, so that they can go with any case. A round's ideal is the even close, divided by the share of the CPU that the servers had during that round.

The generator notes each rank's part, relay and shard, and each part's stolen time.

| option | outcome |
|---|---|
| Steal a core with a real-time process, as `slow-server.sh` did | Deleted. It needs 24 cores for eight servers, and the share that it takes is not known exactly. |
| **CPU quotas with a period of 8 ms** | Chosen. Four models fit on 32 cores. A quota stops all of a server's threads at once, where a host stops single cores. |
| A histogram for each relay and shard in each worker | Not built. A record for each rank is simpler, and is sent only after that worker's last close. |

## Does it show the flapping?

Yes. Release 0.5 (44b707c5) and the study's trial (`leads,relays,express,lone,early,short` on that commit) ran in turn, three times each, on an idle machine of 32 cores. The four rows ran side by side, with library clients. Each cell has the three runs, and no answer was wrong.

| case, rounds | build | median close, s | worst close, s | analysis's median p99, ms | changes of leader |
|---|---|---|---|---|---|
| `spells --analysis --delete`, 8 | 0.5 | 3.19, 2.89, 2.80 | 5.51, 3.80, 8.35 | 1,269, 1,177, 1,416 | 0, 0, 0 |
| | trial | **5.23, 7.15, 5.27** | 7.29, 9.04, 7.44 | 2,200, 2,759, 1,804 | **180, 175, 164** |
| `spells`, 12 | 0.5 | 1.55, 1.76, 1.81 | 2.33, 2.23, 2.19 | | 0, 0, 0 |
| | trial | 1.92, 1.87, 1.71 | 2.50, 3.38, 2.98 | | **89, 90, 114** |
| `one-half --analysis --delete`, 8 | 0.5 | 1.91, 2.32, 2.55 | 2.71, 4.94, 3.41 | 359, 966, 558 | 4, 4, 0 |
| | trial | 2.31, 2.45, 2.17 | 4.08, 9.24, 3.23 | 50, 48, 49 | 11, 11, 1 |
| `even --analysis --delete`, 12 | 0.5 | 1.41, 1.31, 1.20 | 1.95, 2.20, 2.51 | 132, 297, 196 | 0, 0, 0 |
| | trial | 1.76, 2.25, 2.02 | 2.74, 2.97, 2.33 | 32, 43, 37 | 9, 0, 5 |

Under the target's load and spells, the trial takes 1.8 times as long as 0.5, as it did at full scale.

Two more things showed:

- **The study's gain beside one slow server did not repeat here,** but for analysis's p99. With even servers the trial's close is half as long again as 0.5's. That is probably the lane for reads, which was not run by itself.
- **"Times the ideal" can flatter.** It rests on the same build's even close, so the trial scores 0.91 to 1.11 beside one slow server, against 1.32 to 1.92, with no quicker close. Judge a design by its seconds too.

Release 0.5 takes 1.31 to 1.95 times the ideal under spells, by medians, and up to 4.9 times in its worst round.

## What the model lacks

Real disks and networks. At full scale half of a server's CPU goes to its network, and loopback costs far less. With `--like mount` the generator's three cores are a limit in even rounds, and each round's line says so. The code for cgroup v2 has not been run.
