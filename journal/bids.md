# Leads leave a slow server within the burst

**The handover is in force,** and [one planner](one-planner.md) has replaced the rules for when to bid. It stands beside [the design that changes no leader](around-a-slow-server.md). The managers' placement and their [verdicts](slow-metadata-servers.md) stay: one is the resting state, and the others also move clients and name the fault.

**The problem.** At full scale [one starved leader had all of the slowest ranks](where-the-time-goes.md#why-the-last-were-last): 4.3 s, where nine in ten had closed after 1.8. The verdicts take seconds, and miss a server at half speed.
Placement by an idle speed test [flapped](scale-model.md#does-it-show-the-flapping), because the starved servers change.

## Where to decide

Only the last was built.

| option | why not, or why |
|---|---|
| The managers, by prompter reports | Reports come every 250 ms, and a new placement is logged and then fetched. That is half a second, in a burst of one or two. |
| The slow leader | It is the one that is not run, and much of its backlog is in its sockets, where it cannot count it. |
| **The follower's server, by its own relay** | Its relay has a fair sample of every leader's work, and it knows its own load. Two slow servers cannot both push a shard onto it. |

## What one relay sees

We logged each relay's backlogs every 25 ms in the scale model, and replayed rules over those traces.
**Our first guess was that 100 ms would tell a slow leader.** It does not. A leader answers one relay's creates in a lump, so to the relay that it serves last, a sound leader seems to do nothing until it is nearly through.

| time behind that makes a leader slow | even servers, libraries | one server at 50%: first verdict, from the barrier |
|---|---|---|
| 0.4 s | Two of eight relays raised a false alarm in four rounds | 0.82 to 0.94 s |
| 0.5 s | One did | 0.89 to 1.06 s |
| **0.7 s** | No bid in the even rounds of any run below | About 1.1 s |

So a verdict comes about a second into a burst. An earlier one needs the sum over several relays, which was not built.

## What it gains

The scale model, with libraries, on a machine with a load of 30 to 110. Each cell is one run, by medians and with its worst round, and the two of a row ran one after the other. The build was 2f0cc620 with bids, so all followers were still fed. No answer was wrong.

| case | slowest close without bids, s | with bids | changes of leader |
|---|---|---|---|
| `one-quarter`, 4 rounds | 3.32 (4.52) | **1.23 (1.68)** | 2 and 2. Both runs stood the server down once. |
| `spells`, 10 rounds; winners keep a lead, and bid no more, for 3 minutes | 1.87 (2.08) | 2.02 (**2.74**) | 0 and 17 |
| The same; winners hand back after the burst | The run above: the second ran out of time | 1.85 (2.61) | 24 |
| `spells --analysis --delete`, 7 rounds | 4.33 (6.55) | 3.81 (6.00) | 0 and 32. Analysis's p99 was 1,190 and 1,462 ms. |
| `one-half`, 7 rounds | 1.07 (1.24) | 0.99 (**1.66**) | 0 and 8. The first three rounds, with the handovers, took 1.3 to 1.7 s. |

**Bids win beside a very slow server. Under spells they gain little or nothing at this size, and in a burst of 1.1 s a handover loses.** Differences under 20% mean little here. A burst of 2 s has about 0.7 s left at the verdict, and the handover takes a third of that. They are kept for the tail that the full scale showed, which had 2.5 s left.

**Keeping a lead for minutes lost.** Its rounds got slower as the run went on. By reading, leads had piled up on servers whose own spells came later, and the budget forbade taking them back. So a winner now hands back, and only a relapse in the very next burst makes it keep the lead.

## The stall of one handover

From the grant of a bid to the election, by the servers' logs, under `spells`:

| | handovers | median, ms | range |
|---|---|---|---|
| The leader tells the successor to stand once that has acknowledged its last entry | 17 | 194 | 43 to 600 |
| **It tells the bidder at once, which stands when it has that entry** | 29 | 159 | 37 to 424 |
| Handing back between bursts | | 2 to 12 mostly | up to 339 |

**That misses the aim of tens of milliseconds.** By reading, the rest is the starved server sending its last entries, while it also refuses the requests that it has queued. In one trace the first answers came 40 to 130 ms after the election.
Clients still lose their cache locks on that shard. To carry them over, they would have to keep stamps across terms.

A leader with over 50,000 locks used to list none, so every change waited for 0.9 s. Analysis can hold that many at full scale, though not in the model. The list may now be complete for the busy directories alone. A story tests that, and it has not been timed.

## No cliff

A surge was 5 MiB of log a second. The study of release 0.5 read that a slowed burst falls below that, so that the chores start and slow it further, and it measured 251 ms of compaction in its worst round.
A surge now also lasts while requests wait. Compactions lose their threads in it, since RocksDB's option for that costs syncs at each change.
The log's rate still counts, for a server that only follows. **The gain of this has not been measured by itself.**

Bursts now make surges in the simulator's stories too, which had never had any. One story at first missed its limit, probably because a follower that was stood down for its disk was the only one fed. It is now the last, and that story passed.
Two others showed [a bug](bugs/even-disks-stood-down.md), which is fixed: nobody is spared while the leader's own sync is late.

The managers also stood a restarted server down on arrival, as its peers need five seconds to clear a suspect. They now ignore suspicions of it for 8 s, unless it was stood down already.

## Review

A reader who wrote none of it (a model) went through the arguments line by line, and found no way to two leaders or a stale cache.

| change | why it is safe | what is left |
|---|---|---|
| `Body::Yield` | It is sent only after `left_office` is set, which lasts for the term. The bidder acts on it only in that term, with that very log synced, and if it may stand. The votes and the wait for leases are those of any handover. | |
| Partial lock lists | A scope that is not listed counts as locked until the old leases end, and every waiter is woken then. Watches are always complete. A leader that has such a list hands over none. Prepared transactions are resumed before the list is heeded. | |
| Feeding a quorum | A commit still takes a quorum of synced logs. The log is cut by what members have, and not by excuses. Nobody is spared beside a full disk, by a leader that has left office, or if a move leaves no voter of the placement over. | A resting follower counts as having what it lacks for up to 7 s in the status. [For the collector](bugs/resting-follower-frees-replaced-objects.md) it no longer does, which no test checks. A leader that is being drained may pick it as successor, which can cost a failed handover. |
| Relays that send sessions away | A session moves as it does from a relay that is stood down, and is served if it stays. | |
| Chores that wait | The wait is bounded in bytes of log, and ends when room is wanted. | One thread gives compactions their threads back and also starts flushes. It asks twice whether a surge is on. If the surge ends in between, with 47 files in level 0, the flush could wait for ever. |

On real processes, on a machine with a load of 100 to 300, no answer was wrong or missing. Each case ran once.

| case | result |
|---|---|
| `freeze`, `kill` and `rack` of the scale model | They added 0.68, **1.32** and **2.04 s** to the close. The even rounds of `rack` took 1.2 to 1.9 s. |
| `comeback` | The worst close on return was 1.81 s, beside 1.07. |
| A starved leader is frozen or killed as it grants a bid, or the winner just after its election | The close took 2.2 to 2.8 s, beside an even 0.9. |
| All three servers' disks lose power in mid-burst, six times | All 4,783 files that had been closed were whole. |
