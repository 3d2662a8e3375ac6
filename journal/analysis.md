# Analysis: fewer requests for each path

**In force.** But a shard's queue for lookups is now one of [each job's queues](credit.md), and most lookups [are answered between turns](reads.md).

**Problem.** 2,000 clients offer 200,000 stats and opens a second over a million files at depth 4.
At the [baseline](baseline.md) that took 3.1 requests an operation: 620,000 a second, each in a
packet of its own, since one client's 100 operations a second leave nothing to batch. The p99 was
479 ms against a target of 25.

Each client must learn 33,000 directories by itself, one lookup at a time, and at 100 operations a
second its cache stays cold for many minutes.

## Options

| option | verdict |
|---|---|
| The relay walks the path | Saves the client's packets, but adds as many between servers: 600 requests a second for each pair is too few to batch. Not built. |
| Keep subtrees on one shard, and resolve several names at once | At best one request even when cold. But a rule that keeps three levels together can put 100,000 directories on one shard, and one that adapts needs to know every shard's load. Not built. |
| Renew all leases in one burst | We reckoned that lapsed leases cost 0.7 requests an operation. That was wrong: a lapsed lease is renewed by its first use, which caps the cost near 0.25. Not built. |
| **Send a directory's subdirectories with a lookup** | Built. 33,000 lookups become 1,057. |

A lock for each name sent would be 66 million locks. The lock on the directory's attributes is one,
but every create recalls it, so a paused reader would stall creates that it has nothing to do with.
So there is a new one, `Subdirs`, which vouches only that the subdirectories listed are still
there. Only `rmdir` or the rename of a directory recalls it. A client asks for it only after 16
lookups of directories within a second, so a checkpoint's clients never hold one.

Two more changes came from reading the same run:

- **Every first read of a file cost a Raft round**, to log its access time. They are now gathered
  for a second.
- **Lookups queued behind creates** in a shard's mailbox. They have their own queue, and take turns.

## Measured

Requests an operation, counted at the servers: 8 metadata servers on one machine, 100 clients at
100 operations a second, starting cold.

| | over the first 5 s | over the first 30 s |
|---|---|---|
| `Subdirs` | 2.53 | 1.88 |
| `Subdirs`, lease of 2 s | 2.64 | 1.59 |
| `Subdirs`, and the [new trigger for splits](splitting.md) | 1.67 | 1.13 |

The first row was far above the 1.7 and 1.2 that we had worked out. The tree is made by thousands of
clients at once, and by our reading of it that split many of its 32-name directories, which then
send no subdirectories; the figures came right once the trigger was changed. An earlier run gave
0.9 and 0.8, and is no good: its 100 clients had made the tree themselves, and had it cached.

## The cure made a storm feed itself

At full scale the requests fell from 3.1 to 1.36 an operation, and the median from 180 ms to 5. But
after a checkpoint the cluster did not recover: reading it back took 29 s instead of 3, and one
`stat` took 39 s.

| guess | tried | read back |
|---|---|---|
| Direct connections are being dropped and made again | `route = "relay"` | 15 s |
| Files in blob files have no cache, so shards wait for the disk | a blob cache, and a higher threshold | 36 s |
| **Lapsed leases ask for the subdirectories again** | ask only if we do not hold them | **1.2 s** |

Once replies take about a second, leases lapse, and each path is looked up again from the root. That
had been cheap. Now each such lookup also scanned a directory, on the few shards that hold the top of
the tree, which kept their replies slow. The client had the subdirectories all along, and needed only
its lease renewed. The p99 during a checkpoint fell from 3.8 s to 0.9 s. Each row is one run.

## A job that ran for a minute left no locks for anyone else

A shard keeps at most a million locks, and nothing but a client's own limit ever ended one that
nobody disputed. Analysis takes three for each file that it meets. Its own figures hid this, since it had its
directories by then: 0.65 requests an operation, steady over five minutes. But a mount that came to three
servers a minute into such a job could cache nothing. A repeated `stat` at depth 4 took it 1,200 to 2,700 µs, against
47 before.

Now a shard that is three quarters full says so in each grant, and the client gives back more of that shard's locks
than it gets. The mount's `stat` stayed at 32 to 51 µs (on one core; across two it is 350), and the
analysis still needed 0.72 requests an operation. Recalling old locks would have cost two messages for what now
rides on requests, and a client that owes an answer gets no grant meanwhile.

## A third of the requests only renewed leases

With 32 servers an operation took 1.0 requests, and with four 0.65. A path leads through four shards of 64, and a
client asks each about once a second, so leases keep lapsing. Each lapse costs three packets (a request, its reply and TCP's
acknowledgement), and one more round trip *in series*. During a checkpoint a round trip takes hundreds of milliseconds.

| option | verdict |
|---|---|
| Ask for the file on the strength of lapsed locks, and renew them side by side | One round trip, but as many packets, and a new rule for when a lock may be believed. Not built. |
| Renew a server's other shard along with each request to it | No more packets, but by our count one path in ten still meets a lapse. Not built. |
| **Renew before the lapse, at leisure** | Built. We had turned it down twice, for adding requests. But it is packets that cost. |

A client whose paths lead through eight shards or more sends their *upkeep* in one packet to its relay, five times
a second. The relay keeps it for 100 ms, unless something else is going to that server anyway. Upkeep counts as no
load, no burst and no backlog, and rests on no new rule: it is the `Renew` that a writer sends.

Thirteen virtual machines with 65 shards between them and the clients on the same machines, so harder than the real
thing; 812 clients at 100 operations a second. Two runs of each in turn, and their second and third rounds:

| | lapsing | upkeep |
|---|---|---|
| requests an operation | 0.96 to 1.04 | 1.38 to 1.44 |
| p99 between checkpoints, ms | 37, 26, 37, 36 | 51, 23, 20, 19 |
| median during one | 149, 105, 179, 101 | 94, 58, 71, 67 |
| p99 during one | 1,618, 2,224, 2,091, 1,732 | 985, 1,076, 1,130, 1,229 |
| slowest create, s | 1.71, 1.75, 2.03, 1.06 | 1.97, 1.16, 1.29, 1.39 |

In the cold first rounds it did not help: p99 178 and 691 ms between, against 240 and 266. On one idle machine with
16 servers, where packets are cheap, a cold 20 s took 1.24 requests an operation against 1.12, and the p99 was **worse**: 374, 97 and 340 ms
against 84, 102 and 148. That build also puts off the work of making the tree for longer, which proved the likelier cause (below). Upkeep also means that a change
to a directory finds more live holders to recall, where a lapsed one cost nothing.
[performance-runs.md](performance-runs.md) has the latencies.

## A cold start meets the work that was put off

We took the two apart with switches in a throwaway build. One busy machine: 16 servers on tmpfs and 600 clients share 16 cores, at
60,000 operations a second, for the 10 s after 600,000 files were made. Variants took turns, two to four runs each.

| p99, ms | upkeep (1.07 requests an operation) | lapsing (0.92) |
|---|---|---|
| followers and saving [wait for a burst's end](closes.md#work-that-nobody-waits-for) | 42, 307, 13, 57 | 170, 115 |
| they do not wait | 63, 19, 28, 29 | 88, 28 |
| they wait, and saving and RocksDB's threads are at `nice` 10 | 43, 23, 30, 257 | |

It is noisy, but every run over 100 ms had work put off, with upkeep or without, and upkeep was no worse than lapsing in three pairs of four. So we put the
regression down to the waiting: making the tree is a burst, and the analysis starts just as its bill falls due. It stays, since the
closes gain by it. A lower priority for saving did not cure it. Having followers catch up at a measured pace might, and is not built.
