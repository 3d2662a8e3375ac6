# Hot spots: what every rank asks of one name, inode or directory

**In force in part.** Changes that commute, shared changes and the trigger of a split stand. Width is no longer all or nothing: a directory [widens in steps](widening.md).

**Problem.** The plain checkpoint spreads over all shards. Programs that do a little more did not. From the
customer's measurements of c160246, with 32 servers and 403,200 ranks, where the plain one took 0.5 s:

| every rank | s | why |
|---|---|---|
| makes the output directory | 7.0 | One shard logged 403,199 refusals. |
| links one input file (10,080 did) | over 100 | Each link had the inode to itself for a whole transaction. |
| looks for its file first | 2.0 | Misses did not count towards a split, and told the client "not split". |
| the same, after a listing | 4.5 | The listing had told every client beforehand. |
| fills one of 3,100 small directories | 26 | Each split over all 64 shards. |

One machine hides a hot shard, since all its cores are busy anyway. So the tests count requests and ticks:
`testing/sim/src/hot_spots.rs`, and `hot_spots.rs` among the shard's stories.

## Changes that commute

Claims had two modes. Now two claims agree if they are of the same mode, and it is not the exclusive one.

- **Links** now claim the inode in the shared mode. That alone would let a crowd pass the limit of
  65,000, each having seen room: the test for it trips the assertion that a prepared step still holds. So a prepare
  *reserves* its link in the inode. We weighed counting in the leader instead, but it would have to count
  unclaimed records in its log too, and rebuild the count after a failover. 500 links took 1,370 ticks, and take under 20.
- **Unlinks** commute with each other, but not with links or renames: one of them may take the last name, and a
  nameless inode is reaped under no claim. They have a mode of their own. 500 took 1,374 ticks, and take under 20.
- **Refused `rmdir`s**, as when each rank removes its file and tries whether it was the last. 300 took 935 ticks and 452 messages
  each, and take under 20 and at most 6. They also ask the home's stripe first, where they used to ask all.

A link's first attempt no longer asks about the inode. It expects a regular file with room, and a wrong guess is voted
down like any outdated fact. That is four messages for six, all of them at the hot shard.

**A wrong guess of ours:** that the unlink within a replacing rename could commute too. Renames onto one name went from
14 messages each to 23, which an existing test caught. Only one of those rivals can win, so it is no use to prepare
the others. `Step::Replaced` claims as before.

## Asked once by a node

Ranks already shared lookups. Now they share any change whose repeat does nothing (`client::repeats`): the others count as
having come at the same instant, just after. As with lookups, only a request that left after a caller began can answer it. The
first one leaves at once, so that a checkpoint's creates wait for nobody, and the late share a second. A cached name refuses
a create with no request at all, and a refused `mkdir` brings that lock.

| 40 nodes of 21 ranks, requests | 11c9b6c | e0e757b |
|---|---|---|
| `mkdir -p` of three levels | 3,786 | 123 |
| all open one new file with `O_CREAT` | 840 | 80 |
| `rm -f`, `ln`, `: >log` and `chmod` of the same files | 4,100 | 365 to 371 |

These include requests that a shard redirected.

**The one refusal of each node is still logged.** We looked for a way round that, on paper:

- *Answer from memory.* A delayed copy of the request can reach the next leader after the name is removed, and then makes a
  directory whose caller was told `EEXIST`. Logging the refusal behind the answer has the same gap.
- *Look up first.* It costs every new directory a round trip. At a barrier it also hands every client a lock on the absent
  name, which the one create must then recall.

The record has no steps, and shares its sync with thousands.

## When a split helps

The old rule was 128 creates by two sessions within 250 ms. It split the *parent* of a directory that all ranks make, and
every directory that ten nodes fill, and it missed the crowd that only looks. Now:

- **Different names count, added or missed.** A crowd that wants the same few is no better off after a split. Misses wait for a split as
  creates do, since each answer would release twenty more requests on the home.
- **It takes a crowd**, of 32 sessions. Fewer need 1,024 names.
- **It takes 128 names for every 16 shards**, since a split logs two records on each. That has a price. With 64 shards and 2,000
  clients, the home's server had 7,100 and 8,900 requests of a plain checkpoint, where it had 5,400 and 5,800 at be0a455. In the
  same runs 323 small directories were filled in 0.86 and 0.95 s, where they took 1.6 and 2.0 s, shared `mkdir`s included.
- A split tells each new stripe only of the unanswered locks on *its* names. It used to send all of them to all.

**Who may believe "not split"?** A client that does sends all its ranks' requests to the home. Options, of which we built the last:

1. *Not after a miss or a listing.* Ranks that read their namelists in the run directory would still believe it.
2. *Only after several answers, or only after a create.* But while a client is unsure, its requests wait behind one of them. In
   every lightly used directory, one call that is stuck behind a lock would hold up its neighbours.
3. *The home says when the directory is crowded*, and then nobody believes it. At most 32 clients in each window are told
   otherwise, whatever they asked, and a quiet directory behaves as it did.

| 500 nodes of 21 ranks, 4 shards: lookups and creates at the home, and at each other | 11c9b6c | e0e757b |
|---|---|---|
| `stat`, then create | 21,442 and 2,600 | 7,096 and 5,200 |
| after a listing and four namelists | 23,499 and 2,600 | 9,323 and 5,200 |

**Width is still all or nothing.** A narrow split would have to widen later, and clients rest on a map being final
([splitting](splitting.md)). So a directory that a narrow split would suit stays whole.

## On one machine

The customer's shapes at 0a9dba6: 8 metadata servers, 2,000 clients, 42,000 ranks, medians of five rounds. The ratio is a shape's time for each
operation over the plain checkpoint's. **This was a debug build on a machine with a load of 50 to 70**, where the plain one
took 0.43 s (0.26 to 0.55) and not 0.16. That may flatter the ratios. The counts are of one round at e0e757b, with set-up.

| shape | s | ratio | limit | ratio in the customer's measurements of c160246 | requests at the busiest server, and the median |
|---|---|---|---|---|---|
| plain | 0.43 | 1 | | | 9,552 and 5,298 |
| one-inode | 0.28 | 2.8 | 5 | 565 | 4,962 and 2,574 |
| same-mkdir | 0.15 | 0.35 | 1 | 1.7 | 4,014 and 12 |
| stat-first | 0.56 | 0.66 | 1.5 | 1.2 | 16,896 and 10,566 |
| listed-first | 0.64 | 0.75 | 1.5 | 1.1 | 19,470 and 10,596 |
| many-directories | 0.85 | 0.66 | 2 | 1.5 | 12,876 and 11,322 |
| rename | 0.97 | 1.1 | 2 | 1.4 | 14,478 and 10,614 |
| search-path | 1.30 | 0.23 | 1 | 0.6 | 17,826 and 8,754 |
| housekeeping | 1.53 | 2.4 | 4 | 4.0 | 17,748 and 11,088 |

The busiest server has at most four and a half requests for each client beyond the median.

## Shapes of our own

The cures above were made with the customer's shapes in view, so they prove little about others. `benchmarks/shapes.py` has nine more, after what OpenFOAM,
CESM, FMS and plain Fortran do. On one machine seven of them cost 0.3 to 3.3 times a create for each operation, and looked harmless.

At full scale, a run of four of them had not ended after 45 s. The servers' samples showed one shard's thread busy throughout, with 100 MB/s of messages, and all others
nearly idle. It was `last-one-out`: each rank removes its file, and tries the directory. Once the home's stripe is empty, each node's `rmdir` asks all 64 shards, and asks again every 250 ms
while the answers queue. Those that find all empty then prepare on all 64, against each other. With 2,000 clients and 16 shards it had taken 0.5 s.

| option | why not, or why |
|---|---|
| Ask the stripes one at a time | A refusal is cheaper, but the last 19,200 all still find every stripe empty. |
| Stand in line, as rival renames do | One succeeds at once. But while a name is left, 19,200 refusals would go one after another, where they now commute. |
| **Stand in line, and share the outcome with the equal requests that waited** (5c93904) | It is what a node does for its ranks, done by the coordinator for its nodes. All that a transaction rests on holds from its decision until that applies, so whoever waits throughout may have come just after. |

Each sharer still logs its outcome, with no steps: that stops a delayed copy, and proves that the leader was not deposed meanwhile. The same line serves a `chmod` of a split directory
by every node (`open-up`), which was a transaction over all shards for each. In the shard's stories, 300 of either kind now take under 200 messages between shards in all.

**A `stat` of a split directory asks every stripe,** and Python's `makedirs` does one in every rank. So does a `chmod`, for its answer. Ranks shared each question, but each still
waited for 63 of them. Now they share the whole round. With 32 servers, 8,000 clients and 168,000 ranks on one machine, far too busy for its times to mean anything:

| the clients' CPU, s | each question shared | the round shared | `sentinel`, with as many calls as any, for comparison |
|---|---|---|---|
| `makedirs` | 86, 81 | 17, 10 | 5.5 to 7 |
| `open-up` | 127, 83 | 25 | |

One further run of `open-up` with the round shared, at a load of 190, had not ended after 50 s. Each node still sends 63 requests. The home could gather them once for all who wait,
but a probe may be answered by a deposed leader, so that needs a new kind of message. It is not built.

With a release build from just before 178b16e and a load of 30, the customer's shapes are all within their limits on one machine, by medians of three rounds:

| `same-mkdir` | `stat-first` | `listed-first` | `rename` | `one-inode` | `slabs` | `many-directories` | `search-path` | `housekeeping` |
|---|---|---|---|---|---|---|---|---|
| 0.41 of 1 | 0.77 of 1.5 | 0.76 of 1.5 | 1.38 of 2 | 3.35 of 5 | 9.25 of 10 | 0.85 of 2 | 0.38 of 1 | 2.79 of 4 |

## At full scale

32 metadata and 6 object servers, and 19,200 library clients with 403,200 ranks, on virtual machines of 4 cores with a round trip of 2 ms. Files are empty. Each column is another set of machines,
and some of the second were slow. No result was wrong. Shapes that ran in one replay had the same clients.

| s | wanted | one round, with the changes up to 6af38b3 | three rounds at 57fd270 |
|---|---|---|---|
| `plain` | | 0.45 | 0.72, 0.42, 0.59 |
| `same-mkdir` | 1 | 0.19 | 0.25, 0.16, 0.31 |
| `stat-first` | 2 | 0.64 | 0.72, 0.96, 1.11 |
| `listed-first` | 2 | 0.77 | 1.28, 0.91, 1.31 |
| `rename` | 4 | 1.56 | 2.62, 2.88, 2.37 |
| `one-inode` | 1 | 0.24 | 0.21, 0.13, 0.24 |
| `slabs` | 4 | 3.66 | **4.71**, 2.08, **4.49** |
| `many-directories` | 6 | 1.06 | 1.26, 1.23, 1.47 |
| the slowest create beside `housekeeping` | 2 | 1.81 | 1.90, 1.55, 1.18 |
| `search-path` | | 3.58 | not run |

**`slabs` misses.** Its bytes do go round the file's shard: in the first run that server moved 133 MB in all, of 379 written. But every open and commit is that one shard's, and its thread was busy for 3.0 of the 3.7 s.
So the time is that of whichever machine has the file.

Our own, one round at 57fd270: `pointer` 0.15 s, `last-one-out` 0.72, `overwrite` 0.85, `sentinel` 0.88, `makedirs` 1.57, `open-up` 2.49 and `rotate` 2.92. `rank-directories` and `combine` were not run at this scale.

**Saturated creates still do not scale.** 4 servers made 203,000 a second. 32 made 484,000, which is 30% of linear, on the other machines and with the clients of an abandoned run still knocking; a clean run failed to start.
In its samples the slowest machine was 86% busy and had the rest stolen by its host, and 400 times the median server's queueing was there. The median one was 76% busy, and only half of that was our process:
the rest is the kernel and the virtual network's tunnels. Among 4 servers, the busiest spent 72% of its time in our process. That points at the machines, and does not prove it.
A later, clean run on one set of machines [gave 85%](results/checkpoint.md#saturated-creates), and `slabs` 0.7 to 2.0 s. We had changed nothing for either, so the machines it probably was.

## Left as it was

- **A rename still asks about its target.** Guessing that it is vacant saves a round trip (1.4 to 1.3 in the customer's trial), and
  costs a failed prepare whenever a restart file replaces the last one. Both are common.
- **Housekeeping is bound by its chains.** Its slowest rank makes 20 calls in a row, each behind the checkpoint's queue.
- **A search path costs each node a request for each name.** One lock on all of a small directory's names would end that. But the
  first create there would then recall it from every client, and that is the main job.
