# A checkpoint's bytes, at f17c8d1

**A record, and no decision.** It is of an earlier release.

Virtual machines, whose network and disks cost their own CPU, and whose speeds differ by up to a factor of two. Clients have 21 ranks. Each figure is of one run.
Those marked † are of a build just before, which differed in how repair treats a silent server, and lacked a few unrelated changes.

| shape | metadata servers | object servers, three with a manager | client machines |
|---|---|---|---|
| half | 16 of 4 cores | 12 of 4 | 10 of 4 |
| quarter † | 8 of 4 | 12 of 2 | 5 of 4 |

## Checkpoints

Another client read every byte back, and no run had an error. Power came back after 5 s.

| shape | ranks | KiB | | slowest create, s | slowest close | raw send | read back |
|---|---|---|---|---|---|---|---|
| half | 201,600 | 68 | two rounds | 0.47, 0.42 | 10.6, 7.0 | 4.16 | 10.7, 15.9 |
| | | | one object server loses power | 0.40 | 12.8 | | 11.7 |
| | | | all do, and the managers | 0.35 | 16.4 | | 15.6 |
| quarter | 100,800 | 68 | three rounds | 0.29, 0.38, 0.36 | 5.8, 5.3, 4.6 | 2.60 | 5.8, 6.3, 5.8 |
| | | | a metadata server is down | 0.34 | 7.8 | | 6.3 |
| | 50,400 | 1,024 | | 0.19 | 27.5 | | 27.5 |

After the losses of power the cluster was healthy within 5 s of the reading back, and `fsck` found nothing amiss in 806,400 files. The metadata server that had missed a checkpoint
was back in 7 s, from its leaders' logs alone. The closes take 1.7 to 2.6 times the raw send, and so **miss** the aim of 1.5: [the journal](packs.md#where-the-time-goes) has why.

| a rank costs, at quarter scale | | aim |
|---|---|---|
| on the wire, at 32 KiB | 1.50 times its bytes | 1.6 |
| of the metadata servers' disks, at 32 KiB | 3.1 KiB | 16 |
| of their CPU, at 32 KiB, with sessions and deferred work | **209 µs** | 100 |

## The parts

| | | aim |
|---|---|---|
| One object server, over loopback, in fragments of 1 MiB; three runs | 3.11, 3.04, 3.11 GB/s | [85% of fio](disk-speed.md#measured), up to 4.2 |
| Its CPU-seconds a GB | 0.505, 0.456, 0.488 | 0.5 |
| A start with 20 million [phantom](petabytes.md#the-index) fragments and a cold cache | 0.98 s, 142 MiB | 10 s, 1 GiB |
| The managers' longest turn with 7,200 servers † | 78 ms | 1 s |
| What a restart of one of those sends each other † | 1,605 bytes | only what changed |

[The extrapolation to 300 servers](results/hard-cases.md#300-object-servers-an-extrapolation) rests on these.
