# Slow metadata servers

**In force.** Within a burst, [the planner](one-planner.md) acts before these verdicts come.

## The problem

Every rank waits for the slowest server. From the customer's measurements of c160246, with 403,200 ranks of 4 KiB on 32 servers:

| one server | slowest create, s | slowest close, s |
|---|---|---|
| as the others | median 1.5 | median 3.1 |
| dead | 2.4 | |
| with a disk of 5 MiB/s | 2.6, 5.9 | 4.3, 6.9 |
| with a link of 100 Mbit/s | 10.4, 11.2 | 13.3, 23.6 |

All the while `status` said healthy. [Standing down](partial-faults.md) had the means to move leads and clients, but no way to see these.
Its probes touch no disk. One of 16 KiB crosses a link of 100 Mbit/s in 3 ms, and TCP gives it a fair share even of a full one.
A process that is stopped for 90 ms in every 100 answers within the 150 ms that a probe is allowed.

## Seeing it

Only the last was built at first, and the others were judged on paper. We [later went over](#a-quicker-verdict) to the third.

| option | why not, or why |
|---|---|
| Compare the servers' request latencies | A hot directory, a lock or another shard makes a sound server slow. And one that is stood down has no requests. |
| Large probes for all, all the time | 992 links, and 8 MiB on each to tell 100 Mbit/s from a noisy moment. |
| Managers compare figures from heartbeats | They would need a memory of their own, which a new leader lacks. The probers already have one. |
| **Each server measures three waits, and its probers compare them** | The counting, the vertex cover and the limit of a third are those for bad links. The figure that is late says what is slow. |

Replication is a controlled experiment that runs anyway: both followers are sent the same entries at the same time, and the quicker one sets
the commit index. So a follower's lag behind that index owes nothing to load, locks or hot spots. If all links are thin, commits are slow and nobody lags.
It takes a lag behind two leaders, since one leader's thin link may serve its followers unevenly.

The CPU's figure is the lateness of a timer on the heartbeat thread, which has precedence and nothing else to do. On the threads that serve requests it would have measured load.

Probes are held against the lower quartile, but waits against the median, with the prober's own among them. A false verdict in mid-checkpoint costs a handover, and that is worse than a missed one.

## Coming back

A thin link looks well between checkpoints. Three ways to keep it from getting its leads back just in time for the next:

| option | why not, or why |
|---|---|
| A penalty that doubles with each relapse | Checkpoints are half an hour apart. From one minute it takes five slow checkpoints to get there, and a server that was only paused is out for minutes. |
| Restore it once it has kept up with a real burst | On an idle cluster it never returns, and the status is never healthy. |
| **A load test of the suspected resource, while it is suspected** | No new timer decides anything: the test's time is just another wait. It costs 8 MiB every 2 s, on a server that leads nothing. |

The test's pass mark is in effect absolute, since idle peers wait for nothing. Having them take the test too would cure that, at 31 times the cost.

## A commit on the followers' disks

raft-rs commits on any quorum, but we applied an entry only once the leader had synced it too, so that the table never led the log.
A table that leads its log is what a crash in mid-snapshot leaves, and recovery already knew what to do. So a leader now applies ahead of its disk, as TiKV's can.

At first it did so always. 140 simulator seeds passed, and all of Raft's own tests but one: in seed 110 of `nothing_is_lost_with_a_table_while_another_disk_is_old`
a lost table was the last copy of some entries, which that test excuses in none of its first 150 seeds. A trace showed the [known cause](damage.md), a log cut
beyond an absent member, met by a schedule that had been dealt afresh. But it drew our eye to a real cost: a log that starts afresh from its table gives up its spare entries, which are a second copy.
That is no price to pay at every crash of a sound leader. So a leader goes ahead only of a sync that is 100 ms late.

## A handover that waits for no lease

A new leader cannot recall the last one's cache locks, so it changed nothing for 1.1 s. That was paid twice for each slow server, and again
whenever leads were evened out. In the simulator the longest create during a return of the lead was 1,179 ms. It is now 19 ms.

| option | why not, or why |
|---|---|
| Stop renewing leases for 1.1 s, and then hand over | A slow leader stays that much longer, and meanwhile no client can cache a path. |
| Hand over the whole table, with holders and leases | Clients would have to carry their locks from one term into the next, and stamps across leaders. |
| A Bloom filter of the locks, in the message that starts the election | One false positive among 12,600 creates is the slowest create. And it is lost with a handover that fails. |
| **Log the keys of the locks that are out, as the term's last record** | Nothing changes for clients. A change that conflicts waits as before, and a checkpoint's creates conflict with nothing. |

The record counts only for the very next term, since a leader in between would have granted more. A leader leaves none if it has locks that it cannot list: it is itself
still waiting out its predecessor's, or a split is bringing it another shard's. A split must not go ahead of the listed locks as it does of a slow holder's, for it cannot name their holders.

## Figures

In the simulator: 4 servers, and 1,344 ranks of 60 KiB, which is about 40% of the bytes that a server gets at full scale. Computing takes no time there, so the plain
checkpoint is quicker than any real one, and a lack of CPU is only a delay. The slowest create and close in ms, where the plain checkpoint's are 53 and 155:

| one server, from the barrier on | that checkpoint | the next, 30 s later | the next, with no load test | the next, with none of this |
|---|---|---|---|---|
| link of 100 Mbit/s | 57, 5,028 | 54, 172 | 300, 5,816 | 409, 6,741 |
| disk of 5 MiB/s | 79, 261 | 46, 164 | 65, 264 | 66, 3,052 |
| stopped 90 ms in 100 | 281, 488 | 66, 178 | 66, 178 | 389, 591 |

With all four servers slow alike, a checkpoint takes up to 16 s and nothing moves. With the comparison against peers taken out, something does.

On one busy machine, with 8 real servers and 21,000 ranks of 4 KiB, a server that was stopped for 90 ms in 100 was named and stood down after 4.2 s. Three checkpoints then
closed in 0.61 to 0.64 s, and the three before in 0.53 to 0.72. The cluster was healthy 7 s after the stopping ended.

### At full scale

32 metadata servers of 4 cores, 6 object servers, and 19,200 library clients with 403,200 ranks of 4 KiB, on virtual machines with a round trip of 3 ms whose speeds vary.
The build had the changes of 4068d2f, on a tree of a few commits before. It is one run of each kind, with no errors. The caps were set before the sessions opened, and
nobody was stood down until the first checkpoint. The stopping began early in its creates.

| one server | slowest create, s: first checkpoint | later ones | slowest close, s: first | later ones | healthy again after |
|---|---|---|---|---|---|
| as the others, 8 checkpoints | | 0.54 to 0.94, median 0.58 | | 1.43 to 1.88, median 1.54 | |
| link of 100 Mbit/s | **7.06** | 0.75, 0.66, 0.61 | 7.21 | 1.98, 1.80, 1.75 | 9 s |
| disk of 5 MiB/s and 100 operations a second | 1.07 | 0.55, 0.65, 0.60 | 1.85 | 1.44, 1.77, 1.60 | 13 s |
| stopped 90 ms in 100 | 4.58 | **0.97**, 0.60 | 5.68 | 1.61, 1.51 | not timed |

Each time the status named the right server and the right resource, and nobody else was stood down. In the plain checkpoints, samples of every server's waits twice a second
passed 250 ms on 6 servers of 32, and the highest was 472 ms. A late round takes 500, and a verdict six of them.

The thin link missed its 5 s, which the simulator had not shown, as its few creates are done before any data flows. The logs did. The verdict came about 3 s after the lag began,
and the handover 0.8 s later. But a successor must first get every entry, through the very link that is full. So the handover failed after its second, and an election and a lease
followed: some 2 s more.

## A quicker verdict

We first patched each delay where it lay. A wait of several times the limit counted as several late rounds (dd802a4), and a leader that was handing over fell silent, so
that a failure cost no more than a crash (e258014). Both came out again in 5cffa06, and their figures were not kept. The delays had causes in the design:

| delay | cause | now |
|---|---|---|
| Six late rounds, 3 s | The waits travelled in probes, and were counted like lost packets. But a wait of a second already is evidence of a second. | The managers judge the waits in the latest heartbeats (fdf1668). The memory that we had feared they would need is each server's own peak of 5 s. The probers know only of probes again. |
| 0.8 s until the server heard of it | The map is large, and its link is full. | Every peer tells it in a few bytes, and the first word will do (a2dc1e1). |
| An election timeout and a lease, after a failed handover | The followers knew nothing of it, and entries that had queued on the link went on renewing their promises. | The leader *resigns*, and says since when it has not trusted its lease (5ffc30a). They leave its term, stand at once, and count the lease from then. |

**Is resigning safe?** It voids a promise, so it must void none that was made to a later leader. A follower heeds it only in that very term, and hearing a later
leader raises the term. An echo does not wait for that term to be synced, so a crash could forget it; but a replica that restarts takes the highest term of a quorum before it heeds anything.
Raft's seeded tests check every new leader's "vacant since" against the last read that any earlier one answered.

**A wrong guess: "if all links are thin, nobody lags."** With the quicker verdict, the story in which all links have 100 Mbit/s stood a server down. Of two followers one is always
the later, and it was the same one for both leaders: 1.2 s and then 2.1 s behind, while its peers showed nothing, since whoever is first *defines* the commit. Six late rounds had only hidden that.

| option | why not, or why |
|---|---|
| A higher limit, or several rounds again | It gives back the seconds just won, and a thinner link would pass any limit. |
| Count the leaders' time to commit among the peers' waits | Four times an ordinary checkpoint's commit is near 2 s, so every verdict would come later. |
| **A follower has as long again as the commit took** (6af38b3) | One more index in the heartbeat. In eight seeds of that story no lag reached 0.3 s, and the lone thin link's checkpoint closed in 3.05 s with it and without. |

### At full scale again

The same kind of machines, with the changes up to 6af38b3, one run of each. The plain checkpoints' slowest creates took 0.71 and 1.08 s, and their closes 1.6.

| one server | slowest create, s: first checkpoint | the next | slowest close, s: first | the next |
|---|---|---|---|---|
| link of 100 Mbit/s | 4.69, from 7.06 | 0.98 | 4.84 | 1.62 |
| stopped 90 ms in 100 | 2.44, from 4.58 | 0.62 | 4.16 | **9.90** |

- On the thin link the verdict came 2.1 s after the barrier. Both handovers failed, as expected, and a successor was elected 0.4 and 0.2 s after each resignation. But one shard
  began a second after the other. A leader hands over only to a follower that answers, and its echoes were late too. Now any echo of the last 2 s will do, which has not been timed at this scale.
- The close of 9.9 s was not the starved server's doing. The last 500 commits all went to the server whose link had been thin half a minute before, and which had just got its leads back. They came 14 at a time, which is one packet
  of that network, a few times a second, and then all at once. That is how BBR paces a connection that it has taken for policed, but we did not look at the socket.

## Probes that cost less

Each probe carried 16 KiB both ways, twice a second, and a [mount storm](full-scale-again.md) showed the managers sending four times the bytes that they used to. Only a link that drops large packets needs that load.
So one round in four has it, and every round while a late probe counts against anybody (ac69a1b). Such a link is found up to 1.5 s later.

## What is left

- **A connection may remember a thin link** after it is mended, as above. Dialling afresh when a server is restored should cure that.
- **One server was stood down with no fault made,** for 6.6 s, in a run with checkpoints beside a job that made 500,000 files a second. We had not kept the symptom, and the managers now log it.
  It happened again under the [crowd of `rmdir`s](hot-spots.md#shapes-of-our-own), for 5.4 s. That time one peer's probes of the swamped server were late.
- A lag is believed only behind two leaders. A server that follows just one has a thin link noticed only by late probes.
