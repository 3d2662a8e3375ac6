# Where a checkpoint's time goes

**A measurement, not a decision.** It is taken at full scale before the work on speed of release 0.6, and again after each large change.

## The question for separate machines

With 19,200 clients and 32 metadata servers, what do the machines do until nine in ten have closed, and who is last? One machine cannot tell. It has the cores for a quarter of the clients, its loopback costs far less than a network, and no host withholds its cores from one server at a time.
That takes 32 servers and 32 machines of clients, with 4 cores each. Files of 4 KiB never reach the 12 object servers, so those get one core each.

## Before the work on speed: b689fa4f

This build has the first cures of 0.6, and no work on speed. It ran once, on 76 virtual machines, with three replicas: 403,200 ranks of 4 KiB on 19,200 clients. "Mounts" are 192 real ones, and modelled ones for the rest.
Traffic went through tunnels that use the machines' own cores, and the machines differ in speed by up to a factor of two. These were poor ones: the echo took 0.54 to 1.02 s. **Release 0.5 did not run on them,** so nothing here compares two builds.
The steps were `checkpoint` and `series --rounds 5` of `benchmarks/full-scale`, and `where.py` made the figures. Every file of every checkpoint was read back right.

### How long it took, and the limit

| load | slowest close of each round, s | median, times the limit |
|---|---|---|
| Libraries | 4.36, 3.83, 5.72 | 5 |
| Mounts, Fortran | 7.53, 5.17, 4.91 | 6 |
| Mounts, netCDF-4 | 11.53, 8.26 | 12 |
| Mounts, Fortran, beside analysis and deletion | **16.91, 16.65, 16.04, 17.06, 15.66** | 20 |

**The limit is 0.85 s, and the network sets it.** Three replicas need each rank's bytes to reach three servers, which is 155 MB for each. Plain TCP took 0.85 and 1.11 s to send that from the machines of clients (`benchmarks/raw-send.py`), and 0.55 and 0.80 s to send it once.
The cores would need 0.05 s, at the 16 µs a rank that a study counted as the servers' roofline. The disks were not timed alone. The last row's limit leaves out the analysis.

### Phases

Times count from the barrier. A machine has finished a phase when its last rank has. Each row is the load's median round, or the worse of two.

| load | creates: half / 90% / all machines, s | closes, s | one create: p50 / p99, s | one close, s | reading back, s |
|---|---|---|---|---|---|
| Libraries | 2.48 / 2.96 / 2.97 | 4.34 / 4.34 / 4.36 | 0.67 / 1.34 | 1.31 / 4.04 | 2.9 |
| Mounts, Fortran | 4.73 / 4.80 / 5.12 | 4.76 / 4.83 / 5.17 | 1.82 / 4.26 | 1.97 / 4.38 | 3.1 |
| Mounts, netCDF-4 | 11.28 / 11.42 / 11.46 | 11.41 / 11.49 / 11.52 | 2.11 / 9.43 | 2.59 / 9.86 | 3.8 |
| Beside analysis and deletion | 15.04 / 16.10 / 16.53 | 15.30 / 16.34 / 16.64 | 2.49 / 8.84 | 2.68 / 8.96 | 4.3 |

**The long tail is among the ranks, and not among the machines.** From 90% of the machines to the last is at most 1 s in any round, because every machine has some ranks on the slow server. But 90% of the ranks have closed after 1.8, 3.3, 4.9 and 5.0 s.

### What the machines did until 90% of them had closed

Percent of a machine's cores, as the mean of the rounds. Each cell has the machine of median idle time, and then the least idle one.

| | libraries | mounts, Fortran | mounts, netCDF-4 | beside analysis and deletion |
|---|---|---|---|---|
| **Metadata servers:** computing in Shoal | 12, 12 | 16, 13 | 12, 16 | 21, 25 |
| In the kernel for Shoal's calls | 8, 11 | 10, 9 | 8, 9 | 11, 11 |
| Busy outside Shoal: the network's stack and tunnel, and the disk's | 20, 14 | 31, 21 | 25, 19 | 34, 33 |
| Withheld by the host | 9, **45** | 10, **40** | 17, **42** | 11, 18 |
| Idle, waiting for requests or peers | 51, 18 | 33, 16 | 37, 14 | 24, 13 |
| The disk had work, percent of the time | 26, 43 | 60, 64 | 48, 60 | 49, 53 |
| Sent, MB/s | 41, 56 | 36, 36 | 22, 22 | 21, 22 |
| The network's threads ran | 5, 7 | 11, 11 | 9, 12 | 10, 11 |
| They were ready, and had no core | 12, 29 | 33, 44 | 25, 56 | **51, 66** |
| The shards' threads ran | 7, 11 | 11, 8 | 8, 10 | 14, 17 |
| They were ready, and had no core | 7, 21 | 21, 32 | 14, 40 | **38, 47** |
| **Machines of clients:** busy | 20, 17 | 42, 29 | 40, 30 | 56, 44 |
| Withheld by the host | 7, 57 | 9, 60 | 9, 50 | 6, 39 |
| Idle, waiting for replies | 73, 26 | 49, 11 | 50, 20 | 38, 17 |

The third row is the machine's busy time less Shoal's. The recorder of these counters is in it too. What an idle core waited for is inferred, and not measured.

### Why the last were last

Each cell is the one server or machine that had most of a round's slowest 1% of ranks.

| load | who | why |
|---|---|---|
| Libraries | **One leader had all of them,** in all three rounds. It was another server in the third. | A slower machine. It had an even share of the ranks, and its host withheld 40 to 48%. |
| Mounts, Fortran | A relay had 10, 45 and 33%. A machine of clients had 6, 40 and 74%. | Slower machines on both sides: in the last two rounds those relays lost 46 and 32%, and those machines of clients 60 and 59%. So a part of this tail is the generator's. |
| Mounts, netCDF-4 | **One relay had 100 and 75%.** No leader had over 30%. | A slower machine, which lost 37 and 30%. All of a mount's round trips pass through its relay, 21 creates in a row. |
| Beside analysis and deletion | A relay had 33 to 59%, and no machine of clients over 7%. | Those relays had no more ranks than others, and only 5 to 22% withheld. They were 14 to 18% idle, as their threads queued for cores. Slower processors are the likely cause. |

There was no fault and no eviction. The first two loads had four changes of leader each, and the last two none.

### Analysis did not keep up

These machines could not carry 200,000 operations a second, even before the first checkpoint. The median operation mostly took 34 to 162 ms, and in one round 1.2 and 6.9 s, but the p99 was 45 to 102 s. At the end 3.6 million operations were given up. A deletion took 27 to 32 s.

**3,764 operations failed, and the report did not say how.** They were probably timeouts: the report breaks 2,197 of them down by when they were due, and only stretches with waits of over 120 s have any. That is not proven. The report now names each kind of failure (30799f0f).
Why some operations waited for minutes while the median took a tenth of a second was not traced. An overload of one machine's four servers gave waits of up to 32 s with either release, and no failure.

### What follows

1. **For mounts, leave a slow relay.** Moving leaders would have helped only the libraries. For netCDF-4 the relay alone made the tail.
2. **Send fewer packets, and cross fewer threads.** Outside Shoal a server spends as much as in it. Its threads wait for a core two to five times as long as they run, on machines that are a quarter to a third idle.
3. **Take the creates out of their row.** A mount's last create and last close come together.
4. **Find out what starves some reads under overload,** before the next run. [The way of a read](reads.md) has the answer.

## After the first redesigns: fe86f939

**The question for separate machines:** with creates side by side, the bytes written once, a lane for reads and work that leaves slow servers, how far is the close from a third of release 0.5's, and what is last now? Do bids flap where the starved machines change?
Eight servers have each server's load, but not its 31 peers, nor so many chances of a starved machine. So this takes the full scale again, with release 0.5 before and after.

It ran once, on 76 machines as before, in the order 0.5, this build, 0.5. The echo of quiet rounds took 0.47 to 1.18 s, with a median of 0.65, and the hosts withheld over half of the cores from the worst machines.
**Both series were cut off by our limits of 220 and 240 s,** as each deletion took half a minute. So their rounds come from the logs, and there is no figure for analysis. Each round that was read back had no error; this build's last was not read back.

| slowest close of each round, s | release 0.5 | fe86f939 | slowest create |
|---|---|---|---|
| Libraries | | 1.96, 1.86, 2.87 | 0.89, 1.26, 1.22 |
| Mounts, Fortran | 5.52, 4.17, 5.51 | 4.42, 2.99, 3.29, 3.72, 2.89 | 4.09, 2.29, 2.04, 2.82, 1.71 |
| Mounts, netCDF-4 | | 4.38, 3.50, 4.63 | 4.12, 3.26, 4.45 |
| Mounts, Fortran, beside analysis | 11.2 | 6.3 | |
| **Beside analysis and deletion** | **12.0, 14.5, 16.3** | **13.3, 7.7, 8.1, 9.3** | |
| That deletion, by 1,920 mounts | 33, 34, 41 | 47, 28, 30, 31 | |

**Under the target's load the median close is 0.6 of release 0.5's, where the aim is a third. It is 8.7 s, where the aim is 2.6 at this echo.**

| percent of the median server's cores | analysis alone: 0.5 | now | beside the deletion: 0.5 | now | in the checkpoint too: 0.5 | now |
|---|---|---|---|---|---|---|
| Shoal's process | 24 | 15 | 25 | 29 | 30 | 24 |
| Busy outside it | 28 | 27 | 33 | 33 | 35 | 32 |
| Idle | 36 | 51 | 32 | 25 | 21 | 34 |
| The network's threads had no core | 22 | 3 | 34 | 42 | 54 | 31 |

Each cell is one stretch of 3 to 8 s, and counts a server's share of what got done then, which differs between the builds.

1. **Packets are the limit.** The network outside Shoal costs a server more than Shoal does, in every phase. Analysis sends as many packets as before.
2. **Deletion by name costs far more than its records.** Some 420 unlinks a second for each server take a further quarter of its cores, or about 2 ms each, and each takes 140 ms.
   By reading, a lone unlink has packets of its own to the relay, the leader and both followers, and recalls locks from the file's creator and its reader through their relays.
3. **Mounts are still half as slow again as libraries,** and their slowest create is twice as late. netCDF-4's ranks sent 5.2 messages each, and its tail was the starved machines of clients, whose generator was busy for 3 s.
4. **Bids do not flap, but their winners make tails.** There were 43 in six minutes. In four of the five Fortran rounds, the leader of the slowest ranks had 1.4 to 1.9 times its share. Three handovers, one of them a handing back, failed after a second.
   No run without bids stands beside this, so we cannot say whether they gain.
5. **Few sessions left a slow relay:** at most 250 of 600, as the verdict comes after most have asked for credit.
6. Under load the managers stood a server down nine times, eight of them on one peer's late probes.

### On one idle machine: d29f521e

Release builds ran in three turns on 32 idle cores, each with its own generator: 8 metadata servers on one disk, 4,800 clients, 100,800 ranks of 4 KiB, and three rounds on a new cluster. No run had an error.
Each cell has the median and the range of nine rounds. The host withheld cores in the third turn of 0.5, which has all of its worst rounds.

| | slowest close, s: 0.5 | now | the servers' CPU for a rank in the burst, µs: 0.5 | now |
|---|---|---|---|---|
| Libraries | 0.86 (0.77 to 1.31) | 0.75 (0.70 to 1.36) | 211 (194 to 253) | 187 (180 to 195) |
| Like mounts, Fortran | 2.14 (1.71 to 3.25) | **1.04** (0.97 to 1.45) | 370 (317 to 495) | 231 (205 to 248) |
| Like mounts, netCDF-4 | 3.38 (2.85 to 5.24) | 2.73 (2.34 to 3.48) | 530 (466 to 709) | 484 (425 to 525) |

**Fortran's close is halved. netCDF-4's and a rank's CPU are far from it.** Exclusive and stdio calls, deletion, and the CPU after the burst were not timed here.

**A steady analysis operation costs 112, 126 and 117 µs, against 132, 124 and 145** (`benchmarks/analysis-cost.py`, four servers). That is nine tenths, where [a busy machine](reads.md) had shown six.
Three quarters of it is now on the one `gathering` thread. One of the three runs had a p99 of 144 ms, where the others and 0.5 had 3 to 5.

## After the second redesigns

**The question for separate machines:** with unlinks that recall nothing, datagrams, a beat for a crowd's changes and a new planner, how far is the close from a third of release 0.5's under the target's load, and what is analysis's p99?
Only the full scale has as many chances of a starved server. We start 42 machines of clients, and use the 32 that do the most work in a test of 12 s, for both builds. No server is chosen or replaced.

The build was 178b14f3 with the datagrams, the beat, and an earlier form of [the planner](one-planner.md) that also spared followers for longer. It lacked the last changes to creates and followers. It ran once, after release 0.5, which did not run again.
**These were the worst machines so far.** In the test six servers did a third of the best one's work. The chosen machines of clients did not stay quick: in most rounds one of them had over half of its cores withheld.
The echo of quiet rounds took 0.72 to 1.11 s. Every file of both series was read back, with no error.

| mounts with Fortran's calls, under the target's load | release 0.5 | now |
|---|---|---|
| Slowest close, s. The first round has no deletion. | 13.6, 15.9, 12.4 | **9.4, 7.5, 8.5, 10.8, 6.7, 8.9, 9.6** |
| Slowest create, s | 13.5, 15.7, 12.4 | 9.0, 6.7, 7.9, 10.4, 6.2, 8.5, 9.4 |
| Deletion by 1,920 mounts, s | 37, 45 | 31, 29, 36, 27, 27, 29 |
| Analysis's p99 during the checkpoint, s | 13.5, 8.8, 3.4 | **19.5, 17.0, 7.5, 11.6, 14.5, 4.5, 9.0** |
| The same just before it, s | 8.4, 0.5, 0.3 | 21.3, 14.6, 1.1, 8.5, 4.1, 2.6, 3.2 |
| Of that during, late in the generator, s | 2.0, 0.5, 2.3 | 2.5 to 10.0 |
| Elections | 24 | 64 |

**The median close is 0.65 of release 0.5's, where the aim is a third. Analysis's p99 was worse than with release 0.5,** and we do not know how much of that is the build's: its own generator was seconds late too.
Afterwards, with nothing else running but perhaps the reaping, Fortran's close took 4.0, 3.6, 6.4 and 5.4 s. netCDF-4's run was cut off by our limit, and the two rounds that we read from its log took 7.0 and 7.8 s.

1. **A starved server is full before the burst begins.** Analysis alone takes 1.2 to 1.7 cores of a server with two leads. In the round that we looked at closely, one server had 1.5 cores left, and others 2.3 and 2.6.
2. **Moving leads does not free it.** With one lead, that server still relayed 11,600 ranks and took 20,000 packets a second, against the others' 29,000. Few of its sessions left.
3. **The tail is a starved leader in three rounds, and a winner of bids in four.**
4. **Deletion is hardly quicker,** though an unlink has half the requests. A mount's unlinks are in a row, and each has its chance of a starved server. The deletion still adds 11,000 packets a second to a server's 13,000.
5. The median rank closed after 1.8 to 2.3 s beside a deletion.

### On one idle machine: b389f41a

The method is [as before](#on-one-idle-machine-d29f521e), but one cluster served all five kinds of calls in turn. No run had an error. The new generator's modelled writers share their walk, which was not timed by itself.

| | slowest close, s: 0.5 | now | ratio | the servers' CPU for a rank in the burst, µs: 0.5 | now |
|---|---|---|---|---|---|
| Libraries | 0.89 (0.81 to 1.02) | 0.74 (0.69 to 0.81) | 0.83 | 208 | 178 |
| Like mounts, Fortran | 1.79 (1.76 to 3.27) | 0.89 (0.84 to 1.02) | 0.50 | 345 | 207 |
| Like mounts, stdio | 1.80 (1.68 to 2.67) | 0.88 (0.85 to 2.82) | 0.49 | 356 | 207 |
| Like mounts, exclusive | 1.59 (1.44 to 2.64) | 0.93 (0.88 to 2.80) | 0.58 | 302 | 204 |
| Like mounts, netCDF-4 | 2.63 (2.37 to 3.15) | 1.53 (1.34 to 2.40) | 0.58 | 472 | 265 |

**Two kinds of calls are halved, and two are not.** Five of the new build's 45 rounds took 0.5 to 2 s longer than their like. Release 0.5 has such rounds too, and we have not traced them.

| each of three turns | release 0.5 | now |
|---|---|---|
| A steady analysis operation, µs of the servers' CPU | 123, 127, 119 | **63, 63, 68** |
| Its p99, ms | 3.2, 3.2, 3.1 | 3.5, 3.5, 3.5 |
| 480 mounts delete 100,800 files beside a checkpoint, s | 5.3, 5.4, 5.5 | 3.2, 3.5, 3.3 |
| That checkpoint's close, s | 2.15, 2.15, 2.61 | 1.35, 1.31, 1.50 |

An analysis operation cost 117 µs at d29f521e. [Datagrams](packets.md) are the likely cause of the fall, but were not timed by themselves here.

| `benchmarks/everyday.py`, µs, medians of three | 0.5: unbound, bound | now: unbound, bound |
|---|---|---|
| `ls -l`, a file | 1,053, 355 | 676, 318 |
| A random cold read | 1,147, 812 | 1,130, 867 |
| An unlink | 1,161, 1,099 | 1,161, 1,042 |
| Writing a MiB | 1,207, 1,014 | 755, 478 |
| Reading a MiB | 621, 471 | 572, 461 |
| `cp`, a MiB | 6,149, 3,641 | 2,436, 737 |

**On idle cores an unbound caller still takes up to 3.3 times as long as a bound one,** and a lone unlink or cold read has gained nothing.

## Bids and datagrams, each by itself

**The question for separate machines:** do bids shorten the close at full scale, or do their winners lengthen it? And do they, or datagrams, make analysis's p99 worse than release 0.5's?
Eight servers with one starved could not tell: bids need many starved servers that change. One build with two switches runs checkpoints beside analysis, with all, without bids, and without datagrams, twice in turn.

The build was 7c9998f1, on 76 machines. In a speed test the slowest of those with 4 cores did 78% of the best one's work. None was chosen. Each row is a new cluster, in this order, with Fortran's calls under the target's load. Every file was read back, with no error.

| | slowest close of each round, s | analysis's p99 during it, s | echo, s | elections |
|---|---|---|---|---|
| With all | 4.59, 3.21, 3.66, 3.54 | 4.8, 1.2, 2.0, 1.1 | 0.5 to 1.2 | 35 |
| Without bids | 7.09, 7.55, 4.62, 4.63, 3.86 | 3.2, 4.4, 2.2, 2.9, 1.8 | 1.1 to 2.4 | 0 |
| Without datagrams | 5.41, 2.81, 3.94, 3.88, 3.94 | 2.6, 0.6, 1.3, 1.1, 1.0 | 0.5 to 1.7 | 28 |
| Without bids | 6.05, 4.18, 10.95, 4.73 | 4.3, 1.1, 6.0, 2.1 | 0.5 to 0.9 | 4 |

A second run with all, and one of release 0.5, were lost: our script stopped the servers while the clients still ran.

1. **Bids gain, and stay.** The median close is 3.9 s with them and 4.7 without, and the worst 5.4 and 11.0. The first run without had a worse echo, but the second had not. We had feared the opposite, from their winners' tails: a winner is still last in five of nine rounds.
2. **Datagrams gain nothing in the close or the p99,** and may cost some of the p99. So they did not cause the earlier p99 of 4 to 20 s either. Only [their CPU](packets.md#lookups-as-datagrams) speaks for them.
3. **A cluster's first round is slow,** at 4.6 to 7.1 s, though it has no deletion. Analysis has only just begun then, and its p99 is 0.9 to 2.3 s before the barrier.
4. **The machines are nearly full.** With all, the median server spent 30% of its cores in Shoal and 36% outside it, and the median machine of clients 69% in all. The worst of each kind lost 40 to 48% to its host.

## Release 0.6

**The question for separate machines:** what are this release's figures at full scale, beside release 0.5's before and after, now that [an unlink looks its name up again](unlinks.md)? And what do faults, five replicas and 2,000,000 ranks cost there? None of those has run at this scale since the redesigns.

The build was 920f8e96. The release adds the cure of a hang after an eviction, and closes that stop waiting in vain. It ran once, on 76 machines; the slowest of those with 4 cores did 84% of the best one's work, and none was chosen.
The rows are in the order of the run, and each bold one begins a new cluster. Every file was read back, with no error. "Generator" is the time that its busiest worker ran or waited for a core.

| | slowest close of each round, s | slowest create, s | analysis's p99 during it, s | deletion, s | generator, s | echo, s |
|---|---|---|---|---|---|---|
| **0.5,** Fortran, the target's load | 7.02, 9.00, 8.37, 7.93 | 6.9 to 8.9 | 1.9, 1.3, 1.7, 0.9 | 19, 18, 17 | 4.8 to 6.7 | 0.6 to 1.4 |
| Then alone | 4.01, 3.82, 4.43 | 3.8 to 4.4 | | | 2.9 to 3.4 | 0.4 to 0.7 |
| **0.6,** Fortran, the target's load | 4.07, 6.16, 3.48, 5.10, 5.29, 4.42, 4.68, 4.90, 3.82, 5.65 | 3.0 to 5.9 | 3.8, 4.7, 0.8, 0.7, 1.2, 1.4, 1.4, 1.0, 1.1, 3.6 | 14 to 19, and 27 | 2.7 to 4.1 | 0.4 to 0.9 |
| Then netCDF-4 | 9.75, 7.78, 6.73, 9.05, 6.45, 7.50, 6.35, 10.29, 7.34, 12.20 | 5.9 to 11.9 | 0.8 to 6.2 | 19 to 28, and 41 | 4.9 to 7.6 | 0.5 to 2.1 |
| **0.6,** Fortran alone | 2.25, 2.46, 1.94, 2.02, 2.14, 1.74, 2.69, 1.91, 2.27, 2.10 | 2.11, 2.27, then 1.4 to 2.0 | | | 1.3 to 1.8 | 0.3 to 0.7 |
| Then libraries | 1.89, 1.66, 1.84 | 1.0 to 1.2 | | | 0.9 to 1.1 | 0.3 to 0.5 |
| Then 2,016,000 ranks on libraries | 13.08, 9.04 | 13.0, 3.6 | | | 5.3, 3.8 | 1.8, 1.4 |
| **0.6,** Fortran, the target's load with `--remove tree` | 5.01, 3.55, 3.99 | 3.2 to 4.8 | 3.4, 2.1, 1.2 | 3.8, 3.8 | 2.5 to 3.2 | 0.5 to 0.8 |
| Then beside analysis; a server freezes after 0.4 s | 6.91 | 6.7 | 3.3 | | 4.0 | |
| A rack does, after 0.5 to 2.2 s | 6.19 | 6.0 | 5.4 | | 4.1 | |
| Alone; a client pauses with locks | 3.09 | 2.5 | | | 1.6 | |
| **0.6, five replicas,** Fortran alone | 2.54, 2.12, 3.65, 2.69 | 2.0 to 2.9 | | | 1.5 to 2.1 | 0.5 to 0.7 |
| **0.5,** Fortran, the target's load | 8.23, 10.41, 10.87, 7.41 | 7.3 to 10.7 | 2.3, 3.4, 1.8, 1.0 | 23, 24, 17 | 4.5 to 6.6 | 0.3 to 1.0 |
| Then netCDF-4 | 11.93, 11.57 | 11.8, 11.4 | 3.1, 2.1 | 19 | 9.4, 10.5 | 1.0 |

The paused client was evicted, listed all 403,200 files on waking, and its `close` gave `EIO`. After it, all servers froze 0.2 s after another checkpoint's last close, and all machines lost power. The cluster was healthy 8 s after its start, and had every byte.
Our first try at that gave the generator a flag that it lacks, so it wrote nothing before the power went. The faults ran with no deletion, and the last two with no analysis.

**The median close is 0.58 of release 0.5's, where the aim is a third.** Analysis's p99 is no better than with 0.5, and at worst it is worse.

1. **On even machines the clients' cores are a limit too.** Under the target's load the generator's busiest worker had three quarters of the close, in both builds, and the median machine of clients was 68% busy. In nine of Fortran's ten rounds, the generator's own delay was 73% or more of analysis's p99.
   A machine runs 600 clients, which a real node does not. So these figures understate the servers. They also hold the gain of the new generator's cheaper walk, which was never timed by itself. More machines of clients would tell both.
2. **The load doubles the close,** from 2.1 to 4.8 s. Removing the tree in one call leaves 3.6 and 4.0 s, so analysis is the greater part of that.
3. **A freeze added 1 to 3 s,** against first rounds of 4.07 and 5.01 s with no fault. The aim is 1 s.
4. **2,016,000 ranks are no quicker than with release 0.4,** which took 8.9 and 10.0 s on other machines. The first round's last create came at 13 s, with 16 elections in the two. We did not trace that.

The 4-core machines' counters were too large for our fetch, so there is no account of the servers' cores. The four realistic checkpoints, large files and cbfab18 did not run at this scale.
