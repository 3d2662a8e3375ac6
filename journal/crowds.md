# A crowd takes turns at the object servers

**Replaced** by [credit](credit.md).

**The problem.** At full scale, a checkpoint of 68 KiB files on 300 object servers never finished. It made 1.2
million connections, and the managers logged some 19,000 evictions. Load alone must never do
that. A limit on dials in each process (2bfc151) had not helped. There turned out to be two collapses, and
the second, of the managers, has [an entry of its own](deputies.md).

It had taken 55 machines to see. What we needed was one crowded link, so `benchmarks/thin-link.sh` puts
1,500 clients behind a link of 200 MB/s on one machine. That collapsed too: four times the checkpoint
crossed the link, and 97% of the files failed after 120 s. It evicted nobody, perhaps because its queue
counts bytes, so that a heartbeat fits where data does not.

Each client had up to 60 connections, and each connection's share was far under a packet a second. So
they fell silent, were taken for dead servers, and sent everything again to others.

## What was tried

21 ranks a client, 68 KiB each, 60 object servers. With its copies that is 6.6 GB, or 33 s of the link. One
run each.

| | slowest close, s | files that failed | GB sent | connections |
|---|---|---|---|---|
| before (9459b65) | 131 | 30,657 of 31,500 | 26.5 | 1,468,000 |
| a client's small objects share three servers | 134 | 26,497 | 26.5 | 255,000 |
| and a lost connection's unsent bytes are dropped | 134 | 25,611 | 26.3 | 249,000 |
| or 30 s of patience for a silent server | 149 | 11,591 | 28.3 | 76,000 |
| that, and never going around a slow one | 113 | 0 | 20.7 | 40,000 |
| shared servers, and **passes** | **34.4** | 0 | 6.65 | 13,400 |

**Our guess was wrong.** We had blamed the number of connections that were made, and then our timeouts.
But with a sixth of the connections, and TCP left to back off by itself, a third of the packets were
still lost and the bytes still went three times. TCP slows each connection; nothing made them fewer.

So relays hand out passes (`relay::passes`): 8 each at first, and more while they come back promptly.

- **Not built: each client backs off by itself**, with a window of less than one object. It needs a signal
  that tells a full network from a slow disk, and settles where packets are being lost.
- **Not built: the gate's window of bytes.** 8 MiB a relay would hold the real machine to a few percent of its
  bandwidth. Passes double in number with each prompt round, so there they should soon stop mattering. That is
  not measured.
- **Not built: everyone always needs a pass.** Someone who reads one file during a checkpoint would stand in
  its line.

At first only a storm of bursts, or trouble with a server, made a client ask. Clients of few ranks make no
storm, and had to go through one round of chaos. Now 32 sessions making files within a second are enough:

| ranks a client, and size | the link needs, s | trouble alone, s | and unsent bytes dropped | and known by its creates |
|---|---|---|---|---|
| 4 of 195 KiB | 18 | 27.1 | 24.5 | 19.4 |
| 1 of 4 MiB | 39 | 60.2 | 54.7 | 43.2 |

On one virtual machine of 8 cores with 1,476 clients, and 40 object servers on four others, the old code had
made 1.1 million connections and not finished after 120 s. The new closed in 28 s.
[performance-runs.md](performance-runs.md) has the full scale.

**A review found two bugs in the first version.** A read that waited for dead servers kept its pass, and so held up
all its client's other objects for a minute. And a writer whose data a reader had called for only went to the front
of the line, where it could miss its lease. We had made the same mistake with invitations.

## Passes wait for the creates

On this link the slowest create still took 1 to 4 s, against 0.3 s with 4 KiB files. We had put that down to the first clients of
a crowd, who do not know of it yet, and to the load generator, whose clients share cores. But files of 60,000 bytes cost the
generator as much and stay with the inode, and on a wide link their slowest create took 0.6 s where 68 KiB took 1.4 and 4.4.

A trace of the relays showed why. The first hundred clients send their creates singly, so they are told of a crowd but of no storm, and
wait for no invitation. About 300 passes went out before the last create was answered, and creates that the link then dropped came
1.5 s late. Now a relay gives no pass while a crowd *gathers*: until none of its creates has come or gone for 100 ms, and for 2 s at most from when it
began. Three runs of each in turn, on 12 cores of a busy machine:

| 200 MB/s | slowest create, s: before | after | slowest close: before | after |
|---|---|---|---|---|
| 800 clients of 21 ranks, 68 KiB | 1.86, 1.60, 4.44 | 1.35, 0.92, 1.87 | 18.7, 18.0, 19.1 | 18.5, 18.3, 19.0 |
| 600 clients of one rank, 2 MiB | 1.57, 1.13, 0.69 | 0.59, 1.29, 0.66 | 9.8, 8.7, 8.3 | 8.4, 8.8, 8.9 |

The first row gains, and its closes pay nothing. The second shows nothing clear, perhaps because each relay's first 31 clients still go
without a pass, which there is over a second of the link. Two single runs with 1,500 clients on a wide link, both with the change, gave 0.6 and
5.6 s, so noise is large here. It has not been run on separate machines.

## The gate had the same flaw

Data that lives with the inode is invited 8 MiB at a time, but every offer was let through after 1.5 s. A
checkpoint that takes longer then overran its relays, which refused what they could not hold, and the clients
sent it again. Such offers now get a wider window, of 64 MiB. Four servers, 2,400 clients, 60,000 bytes a
rank, one run each:

| | slowest close, s | sent by a client machine, MiB | a server's peak memory, GiB |
|---|---|---|---|
| no bound after 1.5 s | 14.4 | 765 to 2,401 | 1.8 to 2.6 |
| the wider window | 13.6 | 583 to 590 | 1.3 to 1.5 |

## Other crowds

We then replayed two dozen things that a job's ranks might all do at once, with 50,400 ranks on 2,400 clients and
four servers. Most took under 2 s: reading one small file, writing and then renaming, `mkdir -p`, a `stat` of the
directory around each create. Three did not.

**Every rank writes 4 KiB of one file.** On the machine that we looked at, one in twenty had closed when we stopped it, after more than a minute. The pieces went inline, so
a segment's row could grow to 16 MiB and was rewritten by each commit. Every writer was then told to compact it,
and each attempt lost to the next commit. Now a row of 512 KiB takes no more inline bytes, only the commit that
takes a segment past a threshold is told, and appends do not spoil a compaction (66109f1). It takes **1.7 s**.
The price: a segment that was too busy to compact stays scattered until it is written further.

**Every client renames a file onto one name** ran at 36 a second, and **every rank links to one file** at
about 100. These are transactions across shards that all conflict, so they go one at a time, and the losers
plan again. Renames have [since improved](transactions.md#a-crowd-on-one-name).
