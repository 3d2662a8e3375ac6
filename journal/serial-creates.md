# A mount in a checkpoint

**In force in part.** A mount's creates now [go side by side](creates-side-by-side.md). The daemon still looks ahead for threads that queue to unlink, rename or make a directory. The gate, and the queue for lone changes, gave way to [credit and classes](credit.md).

**The problem.** At full scale, 240 real mounts took 2.28 to 2.59 s to the slowest create, where library
clients took under 1.2. The kernel makes a mount's 21 creates one after another.

**Every figure here is from a scale model on one machine,** which others were using too (load averages of
80 to 250, the model's own threads included). Four metadata servers have two cores each and disks on tmpfs.
Their full-scale share of the load runs on eight other cores: 2,400 clients of 21 ranks and 4 KiB, 30 of them mounts. The
kernel had no `netem`, so the round trip is loopback's, and a sync is nearly free.

Just so, the model showed nothing: 0.32 to 0.59 s. So a real-time thread takes 60% of each server's cores, in spells of
up to 4 ms, and 75% of one server's, as the hosts and tunnels had taken a part of the virtual machines'. Library clients then
need about as long as at full scale. Six servers of one such core were too harsh: a shard's turn came only every 100 ms.

## What a trace showed

A throwaway build logged each call of each mount. A slow one, with ms after the barrier, and ms taken:

| at | call | took |
|---|---|---|
| 296 | the queued threads' lookups, together | up to 521 |
| 295, 635, 988, 1,439 | four creates | 337, 352, 449, 694 |
| 2,135 | a lookup, *then* a create | 1, 2 |
| 2,139 | a lookup, then a create | 337, 244 |
| to 3,141 | fifteen more, four with a lookup | 0 to 225 each |

- **A lone create waited behind all the bursts,** each time anew. So a mount had made about four when the library
  clients were done. If it could not make the rest before [the gate](invitations.md#mounts) opened, they met the data.
- **It was up to 42 round trips, and not the 22 that we had counted.** [Looking ahead](latency.md) was done once for each thread. The
  answers were lost when the directory split a moment later, or when their leases lapsed after a second. Mounts
  that had looked ahead before the split then looked nearly every name up again, one at a time.

The result has two peaks: a mount that beats the gate is done at about 1 s, and one that does not ends with the closes.

## What was tried

- **Again:** a thread that still queues is looked ahead for every 100 ms. While its answer is cached that costs no request.
- **Lone:** the relay already knew which requests came alone. Such a change now has a queue of its own at the shard, which takes
  turns with the bursts' (`replica::inputs`). It is logged and synced like any other.

Switches in the tracing build, in turn, five rounds to a cluster, with no reading back:

| | rounds | over 2 s | slowest create, s: median, worst | slowest close |
|---|---|---|---|---|
| before | 10 | 8 | 3.32, 5.41 | 3.52, 5.41 |
| again | 10 | 4 | 1.28, 3.41 | 2.85, 3.53 |
| lone | 5 | 2 | 1.36, 2.74 | 2.76, 3.86 |
| **both** (cf6bdba, 41e15e5) | 10 | 0 | 0.89, 1.22 | 2.23, 2.59 |
| both, and the gate shut for 400 ms longer | 5 | 0 | 1.03, 1.13 | 2.50, 2.65 |

That flatters the change. Without the tracing, and with each round read back, the old code mostly beat the gate too, so
we also took more from the servers. Three clusters each, in turn; no run had an error:

| | rounds | at 2 s or over | slowest create, s: median, worst | slowest close | read back |
|---|---|---|---|---|---|
| 60 and 75% taken: before | 12 | 1 | 0.88, 2.11 | 2.10, 3.14 | 1.62, 3.00 |
| both | 12 | 0 | 0.89, 1.57 | 2.30, 4.00 | 2.08, 3.02 |
| 70 and 80% taken: before | 9 | 7 | 3.20, 7.00 | 3.30, 7.01 | 2.88, 4.78 |
| **both** | 9 | 2 | 1.20, 5.20 | 3.09, 5.20 | 2.95, 3.65 |
| 60 and 75%, no mounts, old files being deleted: before | 12 | 0 | 1.06, 1.78 | 2.53, 4.21 | 1.69, 2.46 |
| both | 12 | 0 | 0.80, 1.37 | 2.15, 3.69 | 1.51, 2.87 |

The closes are worse in one pair and better in two, which we take for noise. In the two rounds that still missed, the 99th percentile
of all creates was 1.8 and 2.2 s, so more than the mounts were late. The gate waits for nobody that long.
**Whether 240 mounts now meet the 2 s at full scale is not measured.**

## What it costs analysis

Reads now take turns with two queues and not one. No mounts, 50 and 60% taken, and 250 of the clients offering 25,000 operations a
second over 125,000 files. Two series of three clusters each, in turn; the worst p99 between checkpoints is always a cold round's:

| | rounds | slowest create, s: median, worst | slowest close | p99 between, ms: median; worst | during |
|---|---|---|---|---|---|
| before | 9 | 1.19, 2.07 | 2.35, 2.97 | 13; 1,540 | 222; 466 |
| both | 9 | 1.09, 2.36 | 2.21, 3.05 | 12; 742 | 279; 663 |
| again, before | 9 | 1.11, 1.91 | 2.31, 3.53 | 16; 859 | 294; 581 |
| both | 9 | 1.32, 1.88 | 2.61, 2.88 | 17; 1,224 | 311; 406 |
| both, with every other turn for reads | 9 | 1.82, 2.66 | 2.64, 3.32 | 19; 1,378 | 287; 731 |

The p99 during a checkpoint was a quarter higher in the first series, and about the same in the second, whose checkpoints were slower. So there may be a small cost. More turns for reads
did not clearly win it back, and the creates paid.

## Not built

- **Creating ahead,** as we look ahead. It would make the 21 creates one round trip, but from a guess read in `/proc`, and a wrong guess would leave a
  file that nobody asked for. [The preload library](preload.md) does it without guessing.
- **A shallower log.** Nothing overtakes there, so we let a leader have only six entries unapplied. It was tried once, in the model that was too harsh, and showed nothing.
- **Holding a mount's own closes back.** They have their own lane between servers, and the kernel's lock is not held for them.
