# A failover in a second

**In force in part.** The shorter leases, election and change of relay stand. "The right of way" was [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went), and the care for old mounts went with [level 6](level-6.md).

## The problem

A silent death added 2 s to a checkpoint's slowest close, and a rack up to 7 s. Three waits had to shrink together: the election (1 to 1.5 s), the client's change of relay (1.8 s), and the old leader's
promise and leases (2 s). In the studies of release 0.3, a trial of all three left 1.4 s. It took halved timeouts and an unsafe shortcut to get under 1 s.

`shoal-check recovery-storm --strike` measures it. Each trial has a new cluster of eight servers in four racks, and runs a plain checkpoint and then a struck one.

## Leases

| option | changes are taken after | why not, or why |
|---|---|---|
| A whole lease from the last confirmed heartbeat | 1.1 s | Over the target before any work is done. |
| Grant only while the last heartbeat is fresh | 1.4 s | No client changes, but under load nobody gets a lease, which adds load. |
| Halve Raft's timeouts, and log that a hot directory has no locks | 0.5 s | Mounts look ahead with locks on absent names, which would need leases of their own. It does nothing for a death before the split. And a leader's lease of 0.4 s lapses on a busy machine. |
| **A client's lease ends with its leader's** | 0.9 s | Every change goes ahead at the election, in any directory, before or after a split. No timeout that guards against load is shorter. |

Only the last was built. A heartbeat names a *span*, and no lease that rests on it lasts longer. A follower remembers when the last span ends, and says so with its vote. The older bound, from the vacancy, still holds, and a new leader takes the sooner.

**The price** is a lease of 0.7 to 0.8 s. A client that uses its cache renews every 0.3 s, where it was 0.5 s. A renewal has 0.18 s to spare for queues, where it had 0.28 s.
We first halved the relays' gathering of renewals to keep that margin. It doubled the batches that a shard gets, which a story forbids, so it went back.

**Under load** the leader stretches the span by twice what its echoes were later than 0.3 s, and remembers that for 10 s. Its clients keep their leases, and its followers stand later, after up to 1.25 s. So a busy group has the old timing.

**Mounts of release 0.3** take every lease for a whole one. The study proposed to give them none, which would have left them without a cache. Instead a relay that has such a mount tells all servers, and leaders then ask for whole spans.
Until they have, the relay drops short grants. A real mount of 0.3 saw each of 163 creates at once, through a failover that waited 2.05 s.

Two things had leaned on the old wait without saying so:

- A split leaves a slow holder's locks to the new stripes, and their leases are the home's. A stripe's next leader used to wait a lease anyway. Now every replica remembers those locks.
- A new leader listened for a lease for mappers of release 0.3 before it granted a write lock. It now does so only while there may be any.

## The election

Followers stand in the placement's order, 30 ms apart, from the end of the span. One that must refuse a shorter log stands at once. The managers grant no leases and name no span, so they elect after 1.25 s. No checkpoint waits for that.

## The relay

| option | why not, or why |
|---|---|
| A shorter timeout of the connection | A relay that is only busy would lose its clients, and their requests would come twice. |
| The trial's: a heartbeat after 250 ms, and a move after 500 | The same, and a message from every waiting client in every checkpoint. |
| **Ping after 0.4 s, dial spares after 0.7 s, and move once one has answered** | A handshake takes longer than a ping, so even load moves nobody. The ping takes the place of the relay's own sign of life. A spare in the same dead rack costs 0.3 s. |

## A slow link

- The old leader's own vote undid its resignation: it counted itself in office until it stepped down, a second after it had left. The next leader then waited 1.1 s more.
- After a handover, each close waited a lease for its own creator's lock. A sole writer's commit now passes that lock. The trial removed the lock instead, which is wrong if the reply is lost.
- The verdict took 3 s, by probes, where the server did not lag behind two leaders. Followers now tell a leader how long its entries have been on their way, and the managers judge that as a wait for its link.
  We did not build the trial's direct accusation at 200 ms. It would need its own copy of each guard: against load, against all links being thin, and the limit of a third.

## Figures

Seconds added to the slowest close. On 32 cores with nothing else running, release builds, 4,800 clients and 100,800 ranks of 4 KiB, with disks in memory. Each server then has as many ranks as at full scale.
The plain checkpoint closed in 0.79 to 0.91 s before and 0.76 to 0.95 s after; like mounts in 1.88 s, and in 1.56 to 2.08 s. The later build also has other work on the burst.

| strike | before (79079703), one trial | after, every trial | target |
|---|---|---|---|
| A server, over 0.05 s after the barrier | 1.68 | 0.47, 0.51, 0.57, 0.60, 0.62, 0.69, 0.80 | 1 |
| A server, at the barrier | | 0.92, 1.00, 1.04, **1.56** | 1 |
| A server, like mounts | 2.10 | 0.21, 0.30, 0.34, 0.62, 0.64, and **1.03** at the barrier | 1 |
| A server and the managers' leader | | 0.57, 0.61, and 0.93 at the barrier | 1 |
| A rack at once | 12.03 | 0.55, 0.62, 1.03 | 1.5 |
| A rack, 0.4 s apart | | 0.91, 1.00, and **1.58** at the barrier | 1.5 |
| A slow link | 2.77 | **1.73, 2.45** | 1.5 |

Two more strikes came after the last close. No new leader waited for a lease after a death.

Each change by itself, in debug builds on a machine with a load of 30 to 120. Deaths met 4,200 ranks, and slow links 12,600. There are three trials in each cell, unless one came too late.

| build | a server | a rack | a slow link |
|---|---|---|---|
| Before | 2.03 to 2.09 | 7.15 to 7.19 | |
| With hedging (e7b02426) | 1.99 to 2.09 | 1.89 to 2.13 | 1.58 to 3.39 |
| And the own lock, the order and short leases (b94f5e57) | 0.82 to 1.09 | 0.85 to 0.99 | 1.87 to 3.08 |
| And the failed handover and the leader's delay (4c03a3d5) | | | 1.61 to 3.00, of four |

The order and the own lock were not timed by themselves. The slow link's differences are within the noise of that machine, where the plain checkpoint took 1.1 to 2.8 s.

With five replicas, at a load of about 200, a server added 0.55 and 1.04 s, and a rack 0.80 s. Beside a flood for 150 s, at a load of 120 to 215, 13 checkpoints caused no election, eviction or standing down.

## At the barrier, and a sooner verdict

A death before the split holds up every create, since a split needs all shards, and its prepare was resent only every 0.25 s. Now a relay that hears of a new leader tells its server's shards, which resend their prepares and commits at once (f49f0693).
We did not have the relay replay its last messages instead, since a prepare could then reach a leader after its outcome.

In two traces of a slow link the verdict came 1.4 and 1.6 s after the fault. A link's wait now counts from 0.5 s, and a server whose link lags reports every 50 ms (a99835e5).
We had planned 0.4 s. But sound servers have waited 0.47 s at full scale, and a server is well again below 0.5 s, so it would have flapped.

Seconds added to the slowest close with both changes, on the same kind of idle machine and with the same job as above, but with `--pause 1`. The moment of each strike is in brackets. The plain checkpoint closed in 0.65 to 0.88 s, and like mounts in 1.7 to 1.8 s.

| strike | every trial | target |
|---|---|---|
| A server | 0.41 (−0.01), 0.43 (0.06), 0.51 (0.06), 0.63 (0.26), 0.63 (0.34), 0.73 (0.53) | 1 |
| A server, like mounts | 0.45 (0.17), 0.28 (0.64) | 1 |
| A rack, 0.4 s apart | 0.75 (−0.02), 0.75 (0.06), 0.68 (0.08), 0.86 (0.28), 1.25 (0.55), 1.29 (0.69) | 1.5 |
| A slow link | **1.72** (−0.02), **1.77** (0.02), 1.34 (0.05), 1.46 (0.18), **1.62** (0.30), **2.06** (0.47) | 1.5 |

The earlier build was not run beside it, and this one has other work on the burst. The resend can explain at most 0.25 s of the gain at the barrier, and was not timed by itself. No trial like mounts fell at the barrier.
The verdict now came 0.79, 0.91 and 0.94 s after the fault. Only the six throttled servers were stood down, and 25 s beside a flood had no election, eviction or standing down.

## The right of way

A successor must get the leader's whole backlog through the slow link. It shared that link with up to 28 connections between relays, full of requests that the clients were about to repeat elsewhere.
Now each relay resets those connections when it hears the verdict, and sends no request over them for a second. The leader also acts on the verdict at once, and not at its next heartbeat. No rule of leases or elections has changed.

Seconds added by a slow link, on 32 idle cores with the job above. The builds took turns, with seeds 1 to 3 and five trials of each. The plain checkpoint closed in 0.62 to 0.75 s, and like mounts in 1.28 to 1.40 s.

| build | every trial | median | over 1.5 | handovers that ran out their second |
|---|---|---|---|---|
| Before (a1be90ae) | 1.02, 1.08, 1.10, 1.22, 1.37, 1.47, 1.47, **1.51, 1.53, 1.72, 1.78, 1.92, 1.97, 1.98, 2.03** | 1.51 | 8 of 15 | 9 of 30 |
| With the right of way | 0.95, 1.02, 1.08, 1.09, 1.14, 1.14, 1.22, 1.29, 1.29, 1.37, 1.39, **1.59, 1.78, 1.88, 2.07** | 1.29 | 4 of 15 | 3 of 30 |
| The same, like mounts | 0.25, 0.56, 0.76, 0.78, 0.98, 0.98, 1.00, 1.02, **1.58** | 0.98 | 1 of 9 | 1 of 16 |

Acting at once gained about 0.05 s by itself: the first handover began a median of 0.04 s after the verdict, where it was 0.09 s.

Afterwards we saw that the first load test could fall into the handover, and would take 0.67 s of that link. It now waits 2 s. That was not timed.

## What is left

- **A slow link still misses its target, and its worst trial is no better.** The verdict takes 0.8 to 1.2 s. All misses were strikes 0.17 to 0.40 s into the burst, after which a handover took over 0.9 s. None of these was built:

  | option | what stands against it |
  |---|---|
  | Resign at once | The next leader then waits 1.1 s for leases, which is longer than most handovers. |
  | Shorten the leases while entries are late | Sound servers are late too at full scale, and their clients would lose their caches. |
  | Take no work while entries are late | That hides the delay on which the verdict rests. |
  | Send the backlog to the successor alone | It would halve the bytes. But they have already queued, on connections that several groups share. |
  | Resign at once, and send the list of locks outside the log | This is the likeliest cure. It is a new rule of leases, and the list must shrink to what can hold up a create. |

- Nothing was run with 19,200 clients, or on separate machines, or for an hour beside a flood.

## The simulator

With short leases a new leader has nothing to wait for, so a planted bug that skips the wait does no harm. Half of the rounds in `old_leases.rs` therefore first pause the leader for 0.7 s, which stretches its spans.
A new planted bug grants whole leases under short spans. Raft's own seeded tests compare each new leader's wait with every lease that an earlier one could have granted, on clocks that differ by 10%.

Of 30 seeds from 9,000,000, `create-under-old-leases` fails 20, `skip-wait-for-old-leases` 24 and `outlast-the-span` 20. Without a planted bug 900 runs of seeds passed, 200 of them with five replicas.

Five tests had counted on the old timing. Two had a failover last over a second, and now have lower limits. Two stories need a member that is already canvassing to win, and now run under whole leases.
One relied on pinned seeds to keep a member away for long, and now also stages that.

## An independent check

**Watchers came too late.** A watcher asks a new leader only once it has seen its lease end. The old wait of 1.1 s had given it the time for that, and short leases took that away.
A move or removal of a directory, and an alert, now wait as long as before. Renames of files do not, unless they are repeats.

Three real mounts tried this, in debug builds at a load of 150 to 190. One metadata server after another was paused, every 13 s. Each time one mount moved six directories and set six files' times.

| build | moves after which another node's `getcwd` was old | for up to | slowest `rename` | slowest `utime` |
|---|---|---|---|---|
| Short leases | 4 of 60 | 0.22 s | 1.08 s | 0.97 s |
| And the wait for watchers | 1 of 60 | 0.01 s | 2.07 s | 1.06 s |

We did not trace the one that is left. Its `rename` took 1.05 s, which fits a watcher that was silent behind the paused relay.
With a pause every 9 s, a session stops hedging after three moves, and the counts were 12 and 9 of 72. Before any of this work they were 23 of 72.

**A span could shrink below a live lease.** Two changes of membership in a row could then leave only voters that had heard the shorter one. By reading, that takes lost heartbeats and the worst drift, and leaves under 0.1 s.
We could not stage it, since the second change waits for an echo after the first. Spans no longer shrink like that, which only a unit test checks.

**The test of lost tables had been narrowed** to keep only followers away. The fault was indeed the test's, which compared indexes alone. It now compares terms too, and keeps leaders away again. The other changed tests are as strict as they were.

| also tried | result |
|---|---|
| Over a million `stat`s during those pauses: plain, preloaded, and 25,000 on a mount of 0.3 that came 0.3 s before a pause | None was stale. |
| `shoal-check stale-caches` with three and five replicas, and `upgrade` | No promise was broken. |
| 510 new seeds of the simulator, 115 of them with five replicas, on clocks that drift by 4.5%. The first 400 ran without the two fixes. | All passed. One was cut off after 100 s on the busy machine, and passed when given longer. |
| 200 new seeds of each of Raft's seeded tests, on clocks that drift by up to 5% | All passed. |

Only read: the close that passes its own lock, `kernel_cache`, delegations, and the judging of slow leaders and busy servers. These are left:

- If the first mount of 0.3 loses its relay within 0.5 s of connecting, the other servers have not heard of it. A new leader then does not listen for its mappings.
- A disk or link whose wait rose while its server was busy, and then stays level, is never blamed.

**The right of way** was checked later, at level 3, with two of four metadata servers and all managers of release 0.3. Three servers in turn lost 30% of their packets to the others, and the two new ones were stood down. None of 5,207 holds of locks overlapped wrongly, and no call failed.
The server of 0.3 was not seen to be stood down, and no link was full. By reading, a handover between two heartbeats changes no lease.

## Two faults that the simulator found at 798d4d13

Two stories that had passed before failed at that commit. We changed the system, and neither story.

- **A session waited for one dead server twice.** Its first call waited 0.9 s. Its next went to the dead leader's shard, evidently by a shortcut, and took 0.8 s more, so the close came at 1,724 ms against a limit of 1,500.
  After an answer that took 0.5 s, calls now go through the relay for 0.5 s, also with `route = "direct"`. That seed then takes 966 ms, and eleven others stay within 11 ms. Distrusting only the automatic shortcuts changed nothing.
- **With all links equally thin, one server was stood down,** at a wait of 505 ms. The managers took that back 115 ms later, but the handovers doubled the checkpoint, to 17.7 s.
  A link is now judged at 0.7 s, and that checkpoint takes 9.0 s. A sound server had come to 0.47 s before, and verdicts at 0.53 and 0.64 s fell under load alone [at full scale](results/full-scale-0.4.md#the-other-steps).
  **So a link that really is slow costs about 0.2 s more than the figures above,** which already miss their limit. We did not time that again.
