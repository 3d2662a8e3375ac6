# When a directory splits, and how wide

**In force in part.** A crowd still splits a directory over all shards at once. The single split gave way to [widening](widening.md).

**Problem.** A checkpoint's directory is new, nobody tunes it, and it gets 400,000 names within a
second. It has to reach every server in the first few milliseconds of that. But most directories
hold a few dozen names, and for those a split is pure cost.

**Chosen.** A directory splits once, over all shards: when two or more sessions add 128 names within
250 ms, or when it has 1,024. [Hot spots](hot-spots.md) later changed the first of these, and directories now [widen](widening.md).

## How we got there

**Repeated halving, as in GIGA+, was rejected on paper.** Each doubling is a transaction and a round
of redirects, and 64 shards would take six of them within a burst of one second. Splitting once also
makes a wide map final, and `Moved` with it: no client is ever redirected twice.

**One probe.** A client that has not lately heard "not split" sends one create and holds the others
until the answer. So about 19,200 creates are redirected, not 400,000. On separate machines at full
scale we counted 422,357 create requests for 403,200 ranks.

**The first trigger was 16 sessions in 250 ms** (at the [baseline](baseline.md), `cbfab18`). It knew
a checkpoint from its first few requests. It also split directories of 32 names that many clients had
filled, which made every later walk through them dearer: see [analysis](analysis.md). Since `37bcda1`
it counts names.

**A split that waits is worse than it looks.** At first creates went on while a split recalled the
locks on the directory's names. Each answer told one more client "not split", and that client sent
all its other creates to the home: 54,000 of them, with 2,000 clients of 200 ranks. Later, with
19,200 clients, the home's queue filled and it refused about 128,000 requests as `Overloaded`.
Holding new names back, to give the split a head start of 100 ms, helped, but one slow lock holder
outlasts that. The real fix (`98e894c`) is that a split does not wait for locks on names. It leaves
the unanswered ones to the new stripes (`Step::Inherit`), which hold back changes to just those
names for one lease.

## Measured

One otherwise idle machine of 32 cores (AMD EPYC) with one disk, at `69a9e51`: 8 metadata servers,
16 shards. Three runs of each variant, taken in turn, each on a new cluster. A run is two rounds of
each of these, and none had an error:

```sh
shoal bench checkpoint --clients 19200 --ranks 403200 --bytes 0 --rounds 2 --pause 1 --cpu-of ...
shoal bench checkpoint --clients 2000 --ranks 400000 --bytes 0 --rounds 2 --pause 1 --cpu-of ...
```

| 19,200 × 21 | slowest create, every round (s) | median | CPU a create (µs) | redirected creates | read back (s) |
|---|---|---|---|---|---|
| **chosen** | 2.04\* 1.13, 1.00 1.02, 0.93 0.99 | **1.01** | 38–50, 82\* | 19,192–20,320 | 0.96–1.39 |
| at 1,024 names only (`1179e78`) | 1.00 1.11, 1.11 1.13, 1.03 1.08 | 1.09 | 41–52 | 41,000–50,861 | 0.93–1.38 |
| over 4 shards (`4908f1f`) | 1.64 1.58, 1.72 1.62, 1.63 1.75 | 1.63 | 49–59 | 16,150–16,324 | 1.52–2.17 |

| 2,000 × 200 | slowest create, every round (s) | median | CPU a create (µs) | redirected creates | read back (s) |
|---|---|---|---|---|---|
| **chosen** | 0.85 0.86, 0.98 0.90, 0.83 0.86 | **0.86** | 35–45 | 25,421–25,491 | 0.79–1.16 |
| at 1,024 names only | 1.07 1.07, 1.00 0.99, 0.95 1.03 | 1.02 | 41–49 | 59,868–113,720 | 0.66–1.10 |
| over 4 shards | 1.91 1.77, 1.63 1.66, 1.44 1.66 | 1.66 | 45–75 | 20,280–26,639 | 1.28–1.89 |

\* The first load that the machine ever ran. We suspect cold memory, and did not check.

"Redirected" is the create requests that the servers counted beyond one for each rank. It is the
probes, and the remaining ranks of each client that got in before the split: 128 × 200 is 25,600.

- **When matters a little.** Waiting for 1,024 names redirects two to four times as many creates, and
  costs 8% and 18% of the time; the 8% is within the noise. All of those land on one shard, so we
  expect the gap to grow with more servers. That was not measured.
- **Width matters a lot.** A quarter of the shards takes 1.6 to 1.9 times as long. It is not 4 times,
  since here clients and servers share 32 cores, and those limit the wide split.

## What width costs

Directories of 8 names, given their stripes with `shoal setdirstripe`, on the same cluster when idle.
One client that has never seen them makes one call at a time, in `shoal bench replay`. Each figure is
one run's median over 20 directories, in ms:

| stripes | `stat` of the directory | list it | `rmdir`, once emptied |
|---|---|---|---|
| 1 | 0.29, 0.25, 0.24 | 0.55, 0.54, 0.53 | 3.7, 3.5, 3.4 |
| 4 | 0.58, 0.53, 0.65 | 3.5, 3.1, 3.1 | 4.3, 3.9, 3.9 |
| 16 | 1.15, 1.01, 1.02 | 5.3, 4.8, 4.7 | 6.0, 5.1, 5.3 |

Most of a listing's cost comes with splitting at all, since it is then a transaction. Going from 4
stripes to 16 adds under 2 ms to calls that a checkpoint makes once, and takes 0.6 s or more off the
checkpoint. So the trigger is there to keep small directories whole, and the width is not held back.

**Cost.** A directory never joins again, and never widens: one that split before servers were added
does not use their shards.

## Why a split directory's size is not exact

A `stat` asks the stripes at slightly different moments. In a directory of 8 stripes and 8 names, one mount kept renaming, and
another saw 7 or 9 in 668 of 3,723 calls. When the first made a name and removed another in turns, the second saw 7 or 10 in
13 of 4,934. The machine was busy, which widens the window.

We weighed three cures, and built none. Taking a listing's snapshot would make a `stat` about five times as slow (the table
above), and holds up creates. Asking until two rounds agree adds a round to every `stat`, and need never end. Or each leader
could tell how long ago its stripe last lost a name, so that only a `stat` beside a rename or removal takes the snapshot. That
spares the quiet directory. But a checkpoint that renames its files into place would then be held up by everyone who looks
at its directory, for two numbers that are out of date when they arrive.

## Did 32 servers get slower?

On virtual machines, saturated creates in one directory fell from 1,012,000 a second at 9ef4463 to 532,000 at
e66f3d0. The hosts differed, but so did the code. So we ran both builds in turns on one machine of 32 cores, each
time on a new cluster of 32 metadata servers with its stores in memory:

```sh
shoal bench ops --clients 8000 --ranks 400000 --count 8000000 --creates-only
```

| in this order | thousands a second | seconds | server CPU for a create, µs | p99, s |
|---|---|---|---|---|
| 503e8a8 | 316 | 25 | 80 | 3.8 |
| 9ef4463 | 279 | 29 | 85 | 2.9 |
| 9ef4463, a quarter of an hour later | 219 | 37 | 96 | 3.6 |
| 503e8a8 | 267 | 30 | 83 | 4.0 |
| 503e8a8 | 272 | 29 | 79 | 4.0 |
| 9ef4463 | 236 | 34 | 97 | 3.3 |

CPU is counted from before the clients connect until 8 s after they leave, so it has the followers' deferred
work in it. No run had an error. Some other work shared the machine.

**The later build is 13 to 22% faster than its neighbour in each pair, and costs less.** Its 99th percentile, with 400,000
creates always waiting, is 13 to 33% worse. Here all servers and clients share the same cores, so this rules out more work for
each create, and no more than that: there is no network, no disk and no slowest machine to wait for.
