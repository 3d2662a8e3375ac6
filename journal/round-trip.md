# Where a mount's round trip goes

**A record, and no decision.** It measured a build with speed work that was [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went).

**The problem.** At full scale a plain mount's 21 creates took 77 ms each, while the servers that we sampled were [idle for a third of the time](who-goes-first.md#at-full-scale).
An earlier trial of shorter lingers was lost in the drift of its machines.

**A question for separate machines:** which stage takes that time, on which servers, and does it shrink with fewer packets or with shorter waits? Where does analysis wait beside it?
One machine cannot tell, because its cores are the limit there, and each relay has 7 peers and not 31. It takes 32 servers and 20 machines of clients.
A trial build times each stage on every machine, and switches variants between the rounds of one run, so that drift hits all variants alike.

## The answer: on the slowest machines

The trial build is a1be90ae with the timers of c18fde15. It ran on 52 virtual machines of 4 cores, with three replicas: 19,200 modelled mounts, and 403,200 Fortran ranks of 4 KiB. Every file was read back, with no error.
Traffic went through tunnels, which took 0.6 of a server's cores. The echo took 0.68 to 0.92 s, twice as long as on the machines of the 77 ms.

| mean over the second round, ms | a sound server | the slowest server |
|---|---|---|
| In the shard's queue | 0.8 | 27 |
| One sync | 1.0 | 5.9 |
| From proposal to application | 13 | 295 |
| At the leader, in all | 16 | 283 |
| At the relay, over all leaders | 67 | 98 |
| Share of its cores that the host withheld | 3% | 47% |

A client saw 87 to 110 ms, so the average mount's creates took about 2 s. The slowest close took 4.7 s.
**The hosts withheld over a quarter of the cores from five of the 32 servers.** Every mount visits half of the shards, so those servers set the rate, and the sound ones idle. The slowest server's own sessions ended a second after all others.

## Variants

Twelve rounds of one run, each with its slowest close in seconds. The rounds of the unchanged code differ by a quarter, so only a larger gain would show.

| variant | rounds | |
|---|---|---|
| Unchanged | 1, 2, 10 | 4.81, 4.70, 3.77 |
| Three eighths of the linger | 3, 11 | 4.67, 4.25 |
| Twice the linger | 6 | 3.60 |
| Replies share the requests' connection, which saves a third of the relays' writes to each other | 4 | 4.37 |
| That, with half the linger | 5, 12 | 4.31, 4.07 |
| No gathering of records | 7 | 4.36 |
| Records gather for 12 ms, not 5 | 8 | 3.31 |
| Replies written without waking their connection's task | 9 | 4.98 |

**Our guess that the lingers make the round trip was wrong.** The two best rounds wait longer. So we tried three more ways to send less (51d29a9e), and the longer gathering again.
These ran on one busy machine, with 8 servers on tmpfs and 100,800 ranks, two to six rounds each:

| | socket writes of all processes, thousands | slowest close, s |
|---|---|---|
| Unchanged | 334 to 350 | 1.88 to 2.56 |
| Records gather for 10 ms | 336 to 347 | 2.10 to 2.32 |
| They gather for 5 ms for each entry under way | 339 to 352 | 2.13 to 2.44 |
| A commit's reply waits even before the next create has come | 321 to 347 | 2.38 to 2.66 |
| netCDF-4, unchanged | 467, 503 | 3.02, 3.79 |
| netCDF-4, and a returned delegation travels with the next create | 472, 499 | 3.29, 3.74 |

None gained, so none was kept. A plain mount needs 21 durable round trips in a row, and what is left of each is the machines' cost for packets and wake-ups.

## What else the run showed

- **Beside 200,000 analysis operations a second,** five checkpoints took 5.7 to 8.8 s. Analysis's p99 was over a second in the two that we looked at, and the generator had fallen behind in both.
- **Servers were stood down eight times with no fault injected.** Six times it was one server, whose host withheld 60% of its cores in those minutes, so that verdict was right. But it got its leaderships back between checkpoints, and lost them again.
  A starved server is not tested before it returns, as a thin link or disk is.
- The first two rounds made no create for 0.4 and 0.6 s.
