# Coming back cheaply

**In force.**

## The problem

In the studies of release 0.3, a server that missed 120,000 files of 4 KiB was sent seven snapshots for six shards. Only 64 MiB of log were kept for it, and a new leader began a copy again.

## What was built

| change | by itself | how it was measured |
|---|---|---|
| The log is kept as far as the disk has room | 6 snapshots became none | `benchmarks/replicas.py away`, with 180,000 files missed on three servers |
| All members keep the snapshot that is being sent | A copy whose leader is cut off at four fifths takes under 1.5 times as long as an undisturbed one | `groups/catch_up.rs` |
| Catching up pauses for 3 s in every 4 of a surge | In a lasting surge a copy takes 2 to 5 times as long, and a short surge never meets one | The same |
| A move is called off if the server that it replaces returns | The 6 copies to newcomers end, and the 6 copies back are never made | `shards/tests.rs` |
| The next piece is read while the last is staged, into one buffer | 3 million names in 14.7 s, where they took 17.8 | `replicas.py refill`, one run of each, side by side. The builds were unoptimized, the machine was very busy, and the times include the 3 s before a server leads again. |

At that last rate 94 million names take under 8 minutes. That is an extrapolation by a factor of 31, on a table that fitted in memory.

## What was weighed

- **Going on from a newer table.** Rows below a key would be of one position and the rest of another. Entries are operations and not row images, so the log cannot mend that.
- **Letting the old leader lend.** It does nothing when the old leader has died.
- **An entry that ends the common snapshot.** It is not needed: the snapshot is of use for just as long as the log leads on from it. A disk that is short of space drops it sooner.
- **A copy from two senders** has the faults of both. So it gives no vote in consistency checks until it has agreed with all.
- **A share in proportion to the surge,** such as 1.25 times the bytes that are logged. It has no meaning for snapshots, nor for an idle shard on a busy server.
- **Several pieces in flight.** One lost piece would stall all behind it. Reading ahead overlaps the two ends with no change of the protocol.

A story of a member that stays full had passed with 0.6 s to spare, and now failed: its log was pinned for a minute after each snapshot. A member that is short of space now pins it for 30 s.

## An independent check

- **The pauses could starve a copy.** One lost piece used up the second between two pauses, and in seed 3057 an emptied voter had no table after a minute. The time between pauses now doubles while a surge lasts, up to 12 s.
- **The kept log was bounded in bytes only.** raft-engine keeps about 50 bytes in memory for each entry, so 4 GiB of small ones would take over 600 MB for each group, by arithmetic. A million entries are now the most.
- A copy from two leaders was read for wrong mixtures, and none was found: a piece is taken only at the same position, membership and digest of writes, and only at the wanted key.
- Not tried: GiBs of log on a real disk. A restart forgets how large the kept log is, so a follower that is then short of space frees it only after 64 MiB more, or once it is full.

## What a return costs a checkpoint

One run of `RANKS=100800 benchmarks/replicas.py SHOAL DIR away`, with a release build on 32 idle cores. One of eight servers missed eight checkpoints, and the servers' logs held 3.9 GiB in all.
Closes took 0.87 to 0.94 s before, 0.78 to 1.01 s without it, and 0.86 to 0.94 s just after its start. It was sent no snapshot, and the cluster was healthy when the job ended, 17 s after the start.

## What is left

- An absence of a whole minute of checkpoints has not been timed.
- The log is replayed even where the table has shrunk below it, and a copy would be cheaper.
- raft-engine moves a kept log once when it purges, so an absence costs the others one more write of it.
- A receiver that restarts begins its copy again.

## A job that restarts over dead nodes

The study had seen the next job end 43 s after 2,500 clients froze, on six busy cores, and we expected several evictions in a row. We found none. With 10,000 frozen clients, all were evicted in one second, 30 s after the fault,
and the next job had truncated and rewritten 100,000 files at 36 s. With 1,000 it ended at 31 s, and with 5,000 at 33 s. So the rest is the job's own work, and nothing was changed.
