# Elections with no fault

**The problem.** Load alone must never cause an election. In one run on virtual machines two shards held one: each
leader's four cores also carried 12 object servers and 960 clients. Heartbeats already had a connection of their own, and
a turn already took no more requests after 2 ms, so we did not know what could hold one up for a second.

`benchmarks/crowded-cores.sh` makes it far worse, and so certain. Four "machines" of *one* core each carry a metadata
server, 12 object servers and 480 clients, which write 68 KiB a rank. All figures here are from a shared machine at a load
average of 45 to 190, with the disks on tmpfs.

## Where a heartbeat waited

A throwaway build timed each phase of a turn, read the scheduler's accounts, and timed each heartbeat from its making to
the follower's mailbox. With 960 clients a core there were 119 elections, and:

| | worst |
|---|---|
| a turn of a group's thread | 7.4 s, of which **0.11 s on a core** and 7.2 s waiting for one |
| waking that thread when it had been idle | 0.45 s |
| a heartbeat, from its making to the follower's mailbox | 5.9 s |

Locks played no part, and a real disk was not tried. The scheduler is fair: a busy thread gets its share and no more, so it runs
70 times slower, and waking 8,192 waiting requests takes seconds. A heartbeat needed three such threads: the group's, and a
network thread at each end. But a thread that *does little* is run soon. So what must be prompt needs a thread with nothing else to do.

## The design

1. **The pulse thread** has the prompt links between replicas, and no others. An accepted connection is moved to it.
2. **An understudy** there repeats a group's last heartbeats, or its last echo, while that group's thread is over 0.2 s
   late. The network may repeat any message, so there is nothing new to prove, and a repeat renews no lease. It gives up
   after 10 s, so a thread that is stuck still loses its shard. A process that is dead or paused has no pulse, and is
   replaced as soon as before. While all is well it sends nothing.
3. A leader steps down when no echoes *arrive*, and not when they are old.

| not built | why |
|---|---|
| Longer timeouts | Every real failover would pay, and 7 s would not have been enough. |
| Shorter turns | Turns with 2 ms of work took over a second, and the network threads would be as late. |
| Raft on one thread, and the machine on another | It would renew leases too, but puts two more wake-ups in the way of every change. |
| Pulses between servers, apart from Raft | More packets at all times, and a second notion of who is alive. |

| | elections in each run | slowest close, s |
|---|---|---|
| before | 31, 87, 60, 39 | 42, 72, 50, 49 |
| with the pulse thread | 0, 0, 2, 0, 0, 0 | 52, 63, 46, 56, 43, 81 |
| with 960 clients a core: before, and with it | 119; 1 | 116; 130 |

The job is no faster: it is short of cores either way. The 2 are one election and the handing back.
`sim/src/starving.rs` holds the rule exactly, and fails without the understudy.

**A wrong guess** was that the last elections came from the pulse thread waiting for a lock, which a group's thread holds
while it writes a small message itself. With those writes off it was as late: up to 1.1 s, all of it in the run queue.

## Evictions

Some runs evicted clients, 5 and 35 of 1,920, and 700 to 950 of 3,840. The load generator keeps 120 or 240 clients and
their data on one thread, and its timers fired up to 28 s late. Those clients really were silent. A mount moves data on other threads.
