# What write locks, credit and the rest cost the checkpoint

**A record, and no decision.** It is of an earlier release.

**Problem.** Each change had been timed alone, and each had looked like noise. We timed their sum against c160246, and it is not noise.
**The checkpoint of library clients had become slower.** On one machine the cause was [the client's CPU](#the-cause); on separate machines it was mostly their noise.

## Separate machines

The shape of [the second run at full scale](full-scale-second.md), with 4 KiB a rank and 100 cleaners. Each row is a new cluster on the same machines, in this order.

| | rounds | slowest create, s: median, worst | slowest close | messages for a rank, after the first round |
|---|---|---|---|---|
| 2b759f7 | 10 | 0.77, 1.92 | 3.15, 4.25 | 2.71 to 2.95 |
| c160246 | 10 | 0.56, 1.04 | 2.05, 2.95 | 2.40 to 2.72 |
| 2b759f7 | 6 | 0.66, 0.78 | 2.30, 2.74 | 2.53 to 2.71 |

With 68 KiB a rank, 2b759f7 did not finish one round and its reading back in 70 s, and we do not know why. On a second set of machines that took about 45 s.
There the slowest create of three rounds took 0.9 to 3.7 s, the slowest close 11 to 20 s, and reading back 19 to 20 s. c160246 was not run beside it.

## One machine

32 idle cores, three runs of each in turns. The checkpoints have 8 metadata servers, 9,600 clients and three rounds in each run.

| | c160246 | 559cec4 |
|---|---|---|
| Empty files: slowest create, s | 0.49 (0.48 to 0.52) | **0.59 (0.54 to 0.63)** |
| 4 KiB: slowest create, s | 0.69 (0.56 to 1.09) | 0.74 (0.60 to 0.90) |
| its slowest close, s | 1.80 (1.62 to 2.12) | 1.91 (1.73 to 2.07) |
| Recovery storm: slowest create, s | 2.68 to 2.80 | 2.85 to 2.86 |
| its slowest close, s | 3.32 to 3.40 | **3.69 to 3.94** |
| `mount-storm.sh`: the whole run, s | 11 to 13 | 13 to 14 |
| MiB that the managers sent in it | 14 to 15 | **59 to 61** |
| `slabs`: a write's cost over a create's, where 10 is the limit | 44 to 129 | 9.6 (8.8 to 11.9; 3 of 9 over) |

With write locks alone, empty files took [0.55 s against 0.52](write-locks.md#what-it-costs). Our suspects, none of them tested, are the record that
deregisters an empty file's writer, the checksum on each frame, the replicas' digests, the probes between servers, and the messages that ask for credit.

## The cause

None of those suspects was it. On 32 idle cores, four runs of each in turns, 201,600 empty files took 0.46 s (0.45 to 0.50) at c160246 and 0.58 s (0.54 to 0.60) at 1bc021d.
The busiest of the generator's 12 processes was busy for 0.49 s of that. So on one machine the clients' CPU is the critical path, and we had profiled only the servers.
At half scale on separate machines the two builds did not differ: medians of 0.41 and 0.43 s in five rounds.

We then kept only the samples that fall among the creates, and subtracted the old profile from the new, symbol by symbol. No line was over 0.6 µs, but ten of them
belonged to one thing: the table by which a node's ranks [share an equal change](hot-spots.md). Every create encoded itself, cloned that twice and hashed it three times, to find that it was alone.

| µs of CPU for a create, on a busy machine, in turns | client | shards | network |
|---|---|---|---|
| c160246 | 17.1 | 17.9 | 11.2 |
| before | 19.4 | 19.8 | 12.4 |
| A change first enters only a 64-bit fingerprint, and a name of up to 32 bytes lies in place | 17.4 | 18.6 | 11.7 |

Only those who find their fingerprint taken go on to the full table, so a collision costs a wait and no wrong answer. A name used to be a shared buffer, which cost an
allocation at each stop and a cache miss at each hash.

Not built: a create's name is looked for in RocksDB four times, once by the plan and once by each replica, for 2.3 µs. A table that knew which directories it has no rows of would save that.

## What came back

After ACLs, quotas, the floods' window and the relays' sharing, 201,600 empty files took 0.62 s (0.56 to 0.67) against 0.49 s on 32 idle cores. We suspected each of those.
The same subtraction found none of them: no line was over 0.6 µs, and this time the lines had no common cause. Encoding and decoding on the shards had grown by 0.9 µs, as
attributes have more fields. The overlay's buckets, the window and the ledger were not among the lines that had grown most.

The clients' largest lines were copies, and the first touch of a rank's future. The compiler's table of type sizes showed five copies of a 232-byte change in a create's future,
and a whole commit in that of every close.

| 4,800 clients, a busy machine, in turns | bytes in an open's future | in a close's | µs of the clients' CPU for a create | rounds |
|---|---|---|---|---|
| 6a11370 | 1,984 | 2,504 | 17.3 (16.1 to 19.0) | 15 |
| **A change is borrowed until it is sent, and a commit is boxed** | 1,320 | 784 | 16.8 (14.5 to 17.9) | 15 |
| 6a11370 with fat LTO and one codegen unit | | | 15.9 (14.8 to 16.5) | 6 |

The first gain is hardly more than the noise, so **the checkpoint is still slower than at c160246.** LTO was not adopted: the last step of each release build then took
over 7 minutes on that machine, and it would speed up the old build too. Thin LTO was not tried.

## Two late bugs

- **A write aged while it waited for its lock.** Its 30 s until a commit ran from the call, so after a wait for an eviction the first bytes of an overwrite were committed
  within a second. `an_overwrite_whose_client_is_killed_is_there_wholly_or_not_at_all` saw that on a loaded machine. The time now runs from the grant.
- **A shortcut to a dead leader.** Two stories of a server that dies in silence took 4.02 to 4.06 s, where 4 are allowed, and passed or failed with unrelated changes.
  We blamed the writer's check of its relay, and then [the rule for dialling](like-mount.md). A trace of one showed the cause. A session that was not steady forgot who had answered
  for a shard, fell back on the leader that the map intends, and still had a connection to it. It now always remembers who answered. That is later than the figures above.

## At the end

[6a5fffc](results/one-machine.md#the-checkpoint-in-turns-with-c160246) was 7 to 11% slower than c160246, but only its generator warms itself up. So we timed 54f9704 with that
taken out, in the same way. Medians (and ranges) of nine rounds, in seconds:

| | c160246 | 54f9704, with no warming up |
|---|---|---|
| Empty files: slowest create | 0.48 (0.47 to 0.65) | **0.55** (0.44 to 0.65) |
| 4 KiB: slowest create | 0.57 (0.52 to 0.86) | 0.57 (0.51 to 0.64) |
| its slowest close | 1.66 (1.49 to 1.87) | 1.71 (1.64 to 1.88) |
| CPU of a whole run, with reading back | 404 (395 to 446) | **478** (463 to 484) |

With 4 KiB the two cannot be told apart. Empty files are 15% slower, where all share one machine's cores.
