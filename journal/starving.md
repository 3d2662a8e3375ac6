# Elections with no fault

**In force.**

**The problem.** Load alone must never cause an election. In one run on virtual machines two shards held one: each
leader's four cores also carried 12 object servers and 960 clients. Heartbeats already had a connection of their own, and
a turn already took no more requests after 2 ms, so we did not know what could hold one up for a second.

`benchmarks/crowded-cores.sh` makes it far worse, and so certain. Four cores each carry 480 clients, which write 68 KiB a rank, and
*one* of them also all 4 metadata and 48 object servers. We meant to spread those, and long believed that we had: the script counted in a
subshell. We kept it so, as it is the harder case. All figures here are from a shared machine at a load
average of 30 to 190 unless said, with the disks on tmpfs.

## Where a heartbeat waited

A throwaway build timed each phase of a turn, read the scheduler's accounts, and timed each heartbeat from its making to
the follower's mailbox. With 960 clients a core there were 119 elections, and:

| | worst |
|---|---|
| a turn of a group's thread | 7.4 s, of which **0.11 s on a core** and 7.2 s waiting for one |
| waking that thread when it had been idle | 0.45 s |
| a heartbeat, from its making to the follower's mailbox | 5.9 s |

A real disk was not tried. The scheduler is fair: a busy thread gets its share and no more, so it runs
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

## Measured

Each run lasts about a minute, and they differ mostly by what else the machine was doing. An election's handing back
counts as another. "Late" is how often a pulse thread was over 0.3 s late, by a probe.

| | elections in each run | late | clients evicted, of 1,920 |
|---|---|---|---|
| before | 31, 87, 60, 39 | | none |
| the design above | 0, 0, 2, 0, 0, 0, 4 | 28 to 130 | 0 to 63 |
| and the first two changes below | 0, 3, 0, 0, 0, 0, 0, 0 | 5 to 30 | 0 to 169 |
| **and the third** | **0, 0, 0, 0** | 1 to 7 | 0, 0, 0, 23 |

With 960 clients a core, one run each, the design alone took 119 elections down to 1. The job is no faster: it is short of
cores either way. `sim/src/starving.rs` holds the rule exactly, and fails without the understudy.

We guessed that the last elections came from a lock, but the pulse thread's worst delays, up to 2.3 s, were all in the run
queue. Only when that was cured did locks show. So three things were added:

1. It asks the scheduler for precedence, if it is allowed to. The packaged unit allows it.
2. A group's thread writes small messages itself, under the connection's lock. If it loses its core meanwhile, it leaves
   that connection's writing to the pulse thread for 10 s. This one showed no gain by itself, and has since been replaced.
3. Requests no longer wait under the same lock as heartbeats.

It still waited for some lock, for up to 1.4 s. [Below](#the-locks) is which.

In one pair of runs on a busy machine, a create took 38 and 32 µs of server CPU before, and 42 and 34 with the first two
changes. What the pulse thread does to a lone change's latency is not measured.

## Evictions

The load generator keeps 120 clients and their data on one thread, and in such runs its timers fired up to 28 s late.
So those clients really were silent, for about the 30 s that evicts. A mount moves data on other threads.

The four runs before the change evicted nobody. Presumably the elections held the clients' work back, but that is not shown.
With 960 clients a core both builds evicted: 729 before, and 951 after.

**Moving the load generator's data to threads of its own**, as a mount does, did not cure it. Two runs of each went side by side, on a machine
that was also running the long fault checks: 7 and 60 evictions as it is, and 85 and 164 so. With that further load on the same cores,
**elections came back** too: 5, 2, 1 and 0.

**What cured it** was to give clients a pulse thread too. The ordinary heartbeat still waits its turn on the relay's connection. But the
timer that notices that no relay has vouched, and the call to the managers that follows, now wait for nothing else. A test blocks a client's
whole runtime for 40 s, and its unflushed write survives. The price: a client whose other threads hang keeps its file locks for
five minutes, after which its pulse gives up too (seen once, by hand: evicted between 300 and 310 s). A paused or dead one has no pulse, and goes as before.

## The locks

A throwaway build logged each time that a server's pulse thread waited over 0.1 s for a lock. This time builds, the whole test
suite and other runs shared the cores: the load average was 140 to 370, and the host took up to 40%. Nearly all these jobs were cut off unfinished
by the script's 200 s. The counts are for one run's four servers.

| | elections in each run | evictions | waits for: list of groups or peers | a connection | a mailbox or queue |
|---|---|---|---|---|---|
| before (2025f58) | 0, 0, 4, 2, 11, 18 | 89, 138, 0, 111, 63, 276 | 15 to 104 | 12 to 32 | 4 to 16 |
| clients have a pulse, and no writer of those lists | 6, 1, 2, 2, 0, 0 | none | 0 or 1 | 24 to 32 | 6 to 18 |
| **and only the pulse thread writes heartbeats** | **0, 0, 0, 0** | **none** | 0 | 0 or 1 | 5 to 13 |

The last row's runs came last, when the load average was down to 200 to 270.

- **The lists** are under read-write locks, and each new map took them to write, though it changed nothing there. A writer waits for every
  reader that has lost its core, and new readers wait for the writer. They are now written only when they change.
- **A connection** was held by a group's thread that wrote its own small message, and lost its core in the system call. Backing off after each
  such case was too late. Nearly all of those messages answer entries, so they now have a link of their own, on the network threads. The
  pulse thread's work no longer grows with the load.
- **What is left** is a thread that loses its core in the few instructions for which it holds a mailbox: up to 1.2 s, and longer than an election's
  timeout is not impossible.

On an idle machine, in turns with 87da1ac and with other fixes too, a create took 46 µs of server CPU against 42 (medians of nine; 40 to 50
against 37 to 47). A lone client made 1,040 to 1,234 creates a second against 1,013 to 1,166.

We suspected `parking_lot`, which yields the core while it spins and at times hands a lock to a thread that is asleep. A build without
either waited as often (2 and 1 times, against 2 and 0), and `benchmarks/slow-server.sh` could not tell the two apart in three turns: the
noise was a factor of four. Those four runs had less company, finished their jobs, and passed.
