# Classes and credit

**In force in part.** Classes, fair queueing and credit stand. A job's data no longer waits for its creates, since that head start [was deleted](around-a-slow-server.md).

**The problem.** Six mechanisms guessed from the shape of traffic whether a checkpoint was on: storm, crowd, gate,
invitation, pass and `Weather`. Each had cured one missed figure ([data in the creates' way](invitations.md),
[a thin link](crowds.md), [a mount's creates](serial-creates.md), [the last hundred](tail.md)). But a guess can be wrong.
In the simulator, one client's bursts of *queries* took a neighbour's close from 16 ms to 1,074 ms
(`neighbours`, run on fef63f6). No metric showed any of the modes, no seed reached one, and nothing was fair between jobs.

[docs/design/flow-control.md](../docs/design/flow-control.md) tells what replaced them (12718ae).

## What the old mechanisms were really for

| the need | then | now |
|---|---|---|
| Data must not cross the network ahead of creates | a storm of 32 bursts, its tail, a crowd of 32 creators, its gathering | a job's head start |
| Not too much data at once | two windows of bytes for commits, and a count of passes for objects | one window of bytes |
| A lone request must pass a flood | `Haste`, `Priority::Lone` | a queue for each class and job |
| Commits must have room | exceptions by `Purpose` | a class of their own |

`Purpose`, `Weather`, `Haste`, `Urgency` and the relay's own `Class` became one `Class`. `Linger` is left as the names of five timers,
`Lane` as those of connections, and `Queue` (it was `Priority`) says whether an input needs the log. Raft's own classes of message are
untouched. Five files with some 450 lines and 20 constants became two with 310 lines and 7, and one message each way does for five. That is less
of a saving than we had hoped: the commit takes away 185 lines in all.

## Choices

None of the options in this section was built. They failed on paper.

- **Always ask for credit** is the simplest rule. It costs a lone `close` a round trip, and makes every read of an object depend on a relay.
- **Credit in bytes on every reply,** as Breakwater has it, came to all or nothing: a lone writer needs hundreds of MiB, and a
  checkpoint's 600 sessions need none, or they would each send a few files ahead of the others' creates. So a reply carries one bit.
- **Hold a job's data while it creates** starves a job that creates in a loop, since each round would wait for a pause. Any threshold on the
  number of creators is the old crowd again. A head start that each session *earns*, once, needs none: it is 1.8 s at most for the largest job, 3 ms for
  two clients, and nothing for one.
- **A window for each job** would spare jobs each other altogether, but a thousand jobs of one node would then flood a link as a crowd did.
- **The sender alone picks the class.** It cannot: the first rank of a burst does not know that twenty will follow. So a relay counts
  interactive requests that come in one read as a batch. It is the one thing that a receiver still infers.

## No worse than before

All figures from here on are from one cluster of virtual machines with 4 cores each, at half of full scale: 16 metadata servers, 12 object servers on
4 machines, and 9,600 clients of 21 ranks on 10. The round trip was about 4 ms. Variants took turns, each on a new file system. "Before" is the parent of
12718ae but for some unrelated commits.

| median (range), s | | rounds | slowest create | slowest close |
|---|---|---|---|---|
| 4 KiB, 50 cleaners | before | 15 | 0.51 (0.40 to 0.73) | 1.54 (1.17 to 2.38) |
| | credit | 15 | 0.52 (0.43 to 0.80) | 1.54 (1.25 to 1.86) |
| empty | before | 5 | 0.39 (0.36 to 0.55) | |
| | credit | 5 | 0.36 (0.35 to 0.40) | |
| 4 KiB, 120 real mounts | before | 12 | 0.56 (0.49 to 0.82) | 1.37 (1.27 to 1.73) |
| | credit | 4 | 0.63 (0.58 to **1.66**) | 1.51 (1.39 to 1.77) |
| | and jobs learned late (adf97cf) | 4 | 0.74 (0.58 to 0.85) | 1.55 (1.48 to 1.58) |
| 4 KiB, a server stopped in mid-creates | before | 2 | 2.41, 2.45 | 2.64, 2.68 |
| | adf97cf | 2 | 2.47, 2.49 | 2.70, 2.67 |

Demands cost 0.09 messages a rank, 2.25 against 2.16. **Mounts may have lost a tenth of a second;** the run of the old code next to that last one had 0.54
to 0.78 s. The 1.66 s was a first round. A mount waits 5 ms to learn a thread's job, and on a busy node it then took a rank for
another job for a second, whose creates would not keep the checkpoint's head start going. Now a late answer counts. We found that by reading, and
did not trace it. A further run with mounts is left out, because an earlier load generator was still running.

`benchmarks/thin-link.sh` at 200 MB/s, on one machine of 8 cores for each row, two runs each in turn. The starred run was that machine's first:

| | slowest create, s: before | credit | slowest close: before | credit | packets dropped: before | credit |
|---|---|---|---|---|---|---|
| 800 clients of 21 ranks, 68 KiB | 1.25\*, 0.21 | 0.20, 0.23 | 18.7\*, 17.8 | 17.9, 17.9 | 3,450, 3,501 | 345, 553 |
| 600 clients of one rank, 2 MiB | 0.35, 0.39 | 1.86\*, 0.29 | 8.4, 8.5 | 9.4\*, 8.1 | 7,893, 7,468 | 0, 9 |

Much later we timed the rest, on 32 idle cores with one disk, three runs of each in turns. By then there were packs too, and much else, so this is not the effect of credit alone.

| | before (fef63f6) | 7d3a93f |
|---|---|---|
| `thin-link.sh`, 800 clients: slowest create, s | 1.18, 0.18, 0.18 | 0.12, 0.12, 0.12 |
| its slowest close, s | 18.5, 17.9, 17.8 | 11.5, 11.0, 10.7 |
| packets dropped | 2,968 to 3,883 | **38,051 to 43,436** |
| `mount-storm.sh`: the whole run, s | 18, 16, 14 | 15, 14, 16 |
| MiB that the managers sent in it | 66 to 76 | 28 to 34 |
| `recovery-storm`: slowest create, s | 3.04, 3.05, 3.45 | 2.85, 2.96, 2.94 |
| its slowest close, s | 3.73, 3.74, 4.32 | **3.90, 3.99, 4.86** |

No run had an error, an election or an eviction that it should not. The thin link now carries 2.1 GB where it carried 3.5, and loses twelve times as many packets: we did not trace why.

## Turns are not fair

The first version took one request from each queue in turn. `benchmarks/noisy-neighbour.sh` has 960 clients keep 48,000 operations under
way beside the checkpoints. There are only one to three rounds in each cell, so a factor of two means little. Slowest create, s, median:

| beside | nothing | stats | unlinks | creates |
|---|---|---|---|---|
| before, one queue (unlinks across shards) | 0.44 | 2.91 | 2.84 | |
| turns (b8153c1) | 0.44 | 1.62 | 2.86 | 4.19 |
| **least time served** (dcc3536) | 0.48 | **0.73** | **1.01** | **5.41**; again, 2.57 |
| that, with a log of 512 KiB and not 16 MiB | 0.48 | | | 1.79 |

We had expected turns to give the checkpoint half of each shard. But an unlink that reads the disk and recalls a lock costs many creates. So we served
the job that had lately had the *fewest requests* (2ddd350). That run overran its time, but the new table in `shoal top` had already
shown it wrong: interactive requests queued for up to 1.2 s on one server, presumably the root's. There the checkpoint's 9,600 cheap lookups
would outnumber the flood's costly unlinks, and be starved. Now a job is charged the *time* that the shard's thread spends on its inputs.

**Two targets were missed.** [Floods of changes](floods.md) goes on from here.

- **Beside a flood of creates** the checkpoint takes 5 to 11 times its quiet time, where 2.5 was wanted. After a few seconds the flood itself falls from
  530,000 a second to as few as 63,000, and creates spend up to 0.5 s in some server's log. We suspect the work that the store
  [puts off in a burst](closes.md), which no queue of requests governs. Nothing overtakes in the log, and a shallower one may help, as the last row hints.
  We left it: it would also narrow the window for file data, which [a starved server needs](closes.md), and we had not measured that.
- **A lone user's p99,** between checkpoints, was 55 ms for `ls` and 79 ms for `mkdir` beside stats (77 and 372 before), but 134 to 156 and 180 to 232 ms beside
  creates. Beside unlinks we have it only with the checkpoints included: 383 and 950 ms (2,078 and 1,450 before). With no flood at all, `mkdir` had 75 to 162 ms. It takes
  several records in two shards' logs, one after another.

**Analysis pays for it.** A steady job has had more than a checkpoint that is just beginning, so it now waits for the first part of that. With 1,000 of the clients
making 100,000 operations a second, one run of four rounds each:

| | slowest create, s | analysis p99 during the checkpoint, ms |
|---|---|---|
| turns | 2.75, 2.29, 0.79, 0.70 | 369, 246, 172, 174 |
| least time served | 0.99, 0.70, 0.73, 0.64 | 513, 369, 489, 281 |

We took that, since the create is the number that matters.

## Touching memory ahead stays

It looks like a trick for benchmarks, and we meant to delete it. First rounds of 4 KiB on new servers, three each in turn:

| | slowest create, s | slowest close |
|---|---|---|
| touched | 0.50, 0.52, 0.51 | 1.39, 1.42, 1.28 |
| not | 0.49, 0.63, 0.65 | 1.63, 1.69, 1.85 |

On real machines, where a fresh page is cheaper, it may gain less.
