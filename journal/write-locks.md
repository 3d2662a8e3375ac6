# Write locks

**In force.**

**The problem.** The first design ordered overlapping writes by commit, to do without Lustre's extent locks. Parallel HDF5 writes a
fill value on one rank, passes a barrier, and overwrites it on the others, with no `fsync` and no lock. Whichever client
committed last won. In the customer's measurements of c160246, all of the second node's data was lost in 12 of 12 runs, and MPI-IO's own
sync-barrier-sync read wrong values every time.

Beside that stood the rules by which a reader found a live writer ([locks.md](locks.md)): a roll call of the relays, their attendance, a
broadcast of silence, an exception for crowds. They had taken some twenty bug fixes. All came of one thing: **a new leader did not know who
was writing**, so writers had to keep announcing themselves, and every gap in that was a wrong answer.

## What we chose

Exclusive locks on byte ranges, with no lease. Who may hold one is logged; which bytes is not. [The protocol](../docs/design/protocol.md#write-locks) has the rules.

**A registered writer is taken to hold everything until it says otherwise.** That one default covers the creator, who really does, and the
writers that a new leader inherits. So there is no recovery protocol: a failover is an ordinary recall, made only if somebody wants the file. And a
checkpoint's write locks are a field in an inode that was being written anyway, where before each was an entry in the leader's table.

**Appends are ordinary writes**, under the lock from the end of the file on. That deleted a mode of commit, the rule that a read commits
pending appends, and the doubt about a size while a commit is on its way.

**A change of attributes recalls its own client too.** We first kept the client's own lock against truncation, and found by reading that a file opened
by another thread in mid-truncation was not covered by it. Treating the client like any other removed the lock and the race. It also removed a retry loop in `stat`.

## The rival: write through

As soon as a file has a second writer, commit each write before it returns. CephFS works so. We built it on top of the locks (75c5094, removed in e579c97), so it pays
one round trip more than it must.

IOR, 32 ranks on 8 mounts, records of 47,008 bytes in one file, with `fsync`; MiB/s. Three turns in one run, on a machine that was
busy with much else (load 100 on 32 cores), so only the order means anything.

| | turn 1 | 2 | 3 |
|---|---|---|---|
| c160246, with no locks and wrong answers | 308 | 395 | 438 |
| **Range locks, one request for each write** | 160 | 138 | 196 |
| Write through | 15 | 16 | 19 |
| MooseFS | 140 | 140 | 128 |
| GlusterFS | 32 | 30 | 33 |
| CephFS | 12 | 9 | 15 |

Writing through lost by a factor of ten. But one request for each write had cost us more than half, and left us level with MooseFS. We had
locked ahead only for a descriptor that writes straight on, and IOR's ranks take turns. Lustre cures that with *lockahead*, for which the program must ask. We
guess it instead (`file::pattern`): a descriptor that has kept one stride for n writes locks the next n too. That replaced the rule for writing straight on, which is the stride
of one record. A run of 12,800 writes then sent under 200 requests.

On the same busy machine that gave 170, 190 and 302 beside MooseFS's 238, 174 and 163, and a minute later 456 to 485 beside c160246's 463 to 584.

We took that spread for noise, and it was not. Runs fell into two heaps, of about 200 and of 530 to 1,250. We suspected the other systems' write-back, and then the 2 s for which a client avoids a
slow object server. The shard's counters showed 1,600 recalls in most runs, and 17 in one. The creator's mount holds the whole file, so its ranks run ahead. It then gave back
only the gap between two of its own records at each recall, and there were 1,600 gaps. We first had a writer that is asked for a gap within one lock commit, and give back everything (8e6053b). Six runs then had 10 to 18 recalls.
But that broke a rule which a story holds: writers of disjoint records make nobody commit. Now it commits nothing, and gives back the next 255 gaps too, which is as far as the other can lock ahead.
With the first of those cures, on a machine at a load of 120 to 180, five turns wrote 304 to 802 MiB/s. MooseFS wrote 70 to 93, GlusterFS 30 to 42 and CephFS 13 to 16.
With the second (54f9704), at a load of 50 to 90, three turns wrote 281, 832 and 793. MooseFS wrote 127 and 113, GlusterFS 50 to 76 and CephFS 21 to 33. In three of those eight turns IOR could not open its file on MooseFS.

## Options that we reasoned about and did not build

| option | why not |
|---|---|
| Early grant (SeqDLM): number the grants, and lay commits down in that order | It only speeds up *overlapping* writes, which real programs make once, for a fill value. It needs a number in every extent, and truncations that are remembered. |
| Log the ranges too | No recall after a failover, but a sync in every write to a shared file. |
| Write contended appends through, placed by the shard | 2,000 appenders would share one sync, where now each takes its turn: a recall and a commit. But it is a second way to write, and it can deadlock with the first. **So many nodes that append to one log are slower than they were.** |
| Never clear the log of writers, and ask each session once for each leader | No record for a closed file. But a month-old file would make its next writer wait for a stuck client. |
| Read locks on ranges | A writable descriptor asks at each read while others hold locks: one round trip. Read locks would save that for repeated reads only. |
| The relay judges silence | It would know of dead clients unasked. But a busy client has many relays, and an old one would lie. |

## Three races that the design had to answer

- **A recall overtakes its grant.** Answered at once, the grant is void, and two clients can pass a range back and forth for ever. Waiting for the grant
  can deadlock, if its reply was lost and the repeated request waits for the other client. So the client waits, but for one resend period at most.
- **A release is older than the leader.** A copy of an old release could free bytes that the last leader had granted again since. Releases count only in their own term.
  A deregistration must count in any term, so it has a number of the client's own, the generation.
- **A commit that timed out arrives.** Its client has let go by then, and it would land on the next holder's bytes. So the log refuses a commit of a registration
  that has ended, and such a client deregisters instead of releasing. We first told registrations apart by their generation. A review saw that a late copy of a request registers
  an ended generation again, so the log now numbers them itself: a fencing token.

## One deadline for `ls -l`

Each shard waits 1.5 s for a stuck writer, and a node's 21 files lie on up to 21 shards. The broadcast of silence had cured that, and had needed its own
cure, since the news went stale when the writer woke. Now the *reader* carries the names of silent writers to the next shard, and checks with the first shard afterwards. That is exact, and
only readers who meet a stuck writer pay for it.

## What it costs

In turns with c160246 on one machine of 32 cores, 8 metadata servers, 9,600 clients and 201,600 ranks; nine rounds each. The candidate was 7e44a76, which has the other
changes of that day too. Medians, and ranges.

| | c160246 | 7e44a76 |
|---|---|---|
| Empty files: slowest create, s | 0.52 (0.46 to 0.71) | 0.55 (0.49 to 0.66) |
| its server CPU for a rank, µs | 54 (50 to 69) | 60 (55 to 85) |
| 4 KiB: slowest create, s | 0.61 (0.56 to 1.04) | 0.64 (0.59 to 0.85) |
| slowest close, s | 1.81 (1.71 to 1.97) | 1.85 (1.75 to 2.26) |
| requests for a rank, heartbeats included | 2.17 | 2.17 |

The times cannot be told apart. The tenth more CPU for empty files is probably their deregistration, which is now a record; we did not isolate it.

- The first write to a file that exists costs a round trip and a sync, to register.
- A client that only reads can again pass over a live writer whose *relay* has died in silence: 109 of 504 looks in the simulator, where the roll call had none.
  The new contract allowed that, and it is [cured since](bugs/reader-passes-a-live-writer.md). A client that has the file open for writing missed none, also when the server was cut off for 0.9, 1.8 or 5 s, which the roll call
  had failed (35 and 14 of 504 for the first two).
- Dead clients are waited for one after another, 1.5 s each, until their eviction. The old rule, that whoever had not spoken for 5 s was not asked, needed
  every writer to keep speaking to every shard.

## Wrong guesses

- We repeated recalls to a silent writer only every 1.5 s, to spare the relays. A writer that came back by another relay then waited that long to hear
  of it: 4.21 s against a test's 4. The back-off went.
- We counted a writer's silence from the recall of its write lock. A `stat` that had first waited for the same client's lease took 2.65 s. Silence counts from any recall.
- We left a close that found its writes already committed to the lazy path. It had taken the trouble to be the last, so now it says so at once.
- We thought that overload could not touch this. But requests that wait for a writer can fill a shard, which then refused the writer's commit. Commits have room of their own.
