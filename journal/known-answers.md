# A stat that stays in the process, and a question that a crowd asks once

**In force.**

**Problem.** From the customer's measurements of c160246: a cached `stat` at depth 5 took 377 µs through the mount and 84 preloaded, nearly all of it
the crossing to the daemon. An analysis operation cost 1.4 to 1.8 requests, a third of them renewals. And what every client wants cost one shard a request from each.

## Where an answer may be kept

| option | verdict |
|---|---|
| The kernel's cache, with timeouts | 1.7 µs (the customer's figure). But its timeout starts when the reply arrives, so a paused daemon plants a stale name. It stays an option of the mount. |
| The daemon's cache in shared memory | Every user could read every name, unless there were a copy for each user and set of groups. The library would need its own check of permissions. Not built. |
| **Each thread keeps what it was told, and only *validity* is shared** | Built (2b00571). The board has the end of each lease, and counters that move before a lock is given up. |

The price is that each thread asks once for itself. So after a listing, one `stat` brings the answers for its neighbours.

| µs, `benchmarks/cached-stat.c`, an idle virtual machine of 8 cores | plain mount, one run | preloaded, three |
|---|---|---|
| absolute path, depth 5 | 758 | 2.48 to 2.52 |
| a miss there | 585 | 2.48 to 2.60 |
| from the working directory | 492 | 2.08 to 2.24 |
| from a descriptor | 170 | 1.69 to 1.86 |
| a miss from a descriptor | 103 | 1.72 to 1.93 |

Each call still makes eight system calls, to see whether the thread has changed its user, its directory or its mounts. With two more, a descriptor's
`stat` took 4.6 to 5.2 µs on a crowded machine, and without them 2.1 to 2.7 (5e84d68).

**A second reading found three mistakes** that the first version's tests had passed (c4c209a):

- **A refusal came with a proof, but only if the cache had the name.** So a user could learn which names others had looked up in a directory that they may not search. Refusals now have none.
- **The clocks were taken to agree if the time namespaces did.** A daemon under `libfaketime` would have published leases that end in an hour. It now sends its time, which must lie between two readings of the thread's.
- **A thread that answers by itself looked idle to its daemon**, which let the leases lapse, so each second cost a lookup. The thread now asks ten times a second.

## Renewals

The relay used to put a client's renewals into shared packets, but each was still a request to a shard. Now a client sends one message, and a shard gets one from each relay (2f9409e).
The lease runs from the client's sending, which the answer echoes, so a renewal that waits out a pause revives nothing.

It has a cost. A renewal takes a fifth of a second, so a lease that is first used again just before its end lapses anyway. A test that counts the requests of ten creates
met that on a busy machine, and now begins each round on fresh leases.

## A crowd's question

Renewals settle what a hot file costs once it is cached. The first look, at a barrier, still cost a request from every client.

| option | verdict |
|---|---|
| A cache in the relay | The relay would hold locks for its clients, and a paused relay would be a second kind of stuck holder. Not built. |
| Join a request that is under way | Its answer may be older than a change that the newcomer has seen. Wrong. |
| Share the answer, but not its locks | A mount asks about a path several times in one call, and would ask the servers each time. Not built. |
| Gather while the last request is under way | No timer. But an idle shard answers at once, so a barrier that is spread over 100 ms would hardly share. Not built. |
| **After eight askers, gather for 10 ms; each gets its own grant** | Built (73368dc). A small job never waits. |

The simulator holds 500 nodes that miss one name and read another to 48 requests for each relay, where each node has three questions. Its random runs of the main job share
from the first asker on: all 80 seeds that we ran did share, and kept every promise. **We have not timed it by itself on separate machines.** It costs a crowd up to 10 ms for each name.

## Measured

A quarter of full scale, at 8f8bfd2: 8 metadata servers of 4 cores, three object servers of 2, and five client machines of 4. 500 clients `--like mount` offer 50,000 operations a
second, Zipf 0.9 over 10 million files, after 100 s of warming up. Every 10 s, all 4,800 clients write a checkpoint of 100,800 files of 4 KiB, also like mounts. One cluster, and no errors.

| round | requests an operation | between: p50, p99 ms | during: p50, p99 ms | slowest create, s |
|---|---|---|---|---|
| 1 | 0.85 | 2.4, 11.7 | 9.8, 508 | 2.81 |
| 2 | 0.84 | 2.5, **25.2** | 11.2, 446 | 2.92 |
| 3 | 0.84 | 2.5, 14.3 | 12.0, 413 | 2.18 |

The targets are 1.0 requests, 25 ms between, 100 ms during, and 2 s. **The last two are missed here.** Each server held four times its share of the files at full scale.
Renewals were about 600 requests a second. They grow as relays times shards, so at full scale we reckon on 0.04 more an operation.

`shoal-check stuck-holder` failed once, at a load average of 160 on 32 cores: bystanders took up to 0.93 s, where 0.5 are allowed. To tell the load from the code we ran it on
a machine of its own, where the slowest took 0.04 s.
