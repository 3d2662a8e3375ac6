# What an eviction takes, and what it must leave

**In force in part.** The rules for descriptors, open files, the barrier and silence stand. The fence by process gave way to [the fence by user](fence-by-user.md).

**The problem.** From the customer's measurements of c160246: SQLite lost committed rows in 3 of 4 databases when a mount was
evicted in mid-transaction, and in 2 to 4 of 32 when it was evicted at no special moment. Stores into a mapping were written
after the eviction, over another mount's synced bytes. Open files were lost by mounts that had recovered, or had never been
evicted. A dead program's `flock` stayed for good if its node reached only the managers. And one shard without a leader kept
every evicted client's locks, on all shards.

Our tests had evicted a client, and then made the one call that we expected to fail.

## A lost lock

We had let a descriptor write again once it had locked again, thinking that a program which locks will also read afresh. But
SQLite takes one lock after another within a transaction, and each passed over the loss.

| way | verdict |
|---|---|
| The descriptor fails for good | Needed, and not enough. After `BEGIN EXCLUSIVE` SQLite writes its *journal* first, from stale pages. It then gets its error, and the next reader plays that journal back. |
| Kill the holder, as `SIGLOST` once did | Certain, but the program cannot say why it died. Not built. |
| Fail the whole mount until it is remounted | Takes every other job on the node with it. Not built. |
| **Fence the process** (`fuse::fence`) | Chosen. Every change and new lock of its fails, until it unlocks or closes the file. |

Unflushed writes fence only their descriptors: nobody else has been let in because of them.

**Who holds a `flock`?** In `exec 3>lock; flock 3` the process that took it is gone at once, and in `flock lock make` it does no
work. The kernel does not tell which processes share an open file. So a holder is whoever has the file open, by `/proc`, and
descends from its opener or its locker. That also lifts the fence at `close`, and not at the release, which comes later. It errs
towards fencing a child that has opened the file anew, and missed a daemon that had left both ancestors, which is [now fenced too](bugs/orphan-outlives-its-lock.md).
Nothing is read from `/proc` unless a lost lock is still open on the mount.

**The first request is the dangerous one.** A mount that wakes does not know that it is evicted. A create that waited in the
kernel passes the fence, learns of the eviction from its lookup, and would go on in the next session. So the fence is checked again
the moment that the session ends.

A surprise: SQLite reports `EIO` from a read as "database disk image is malformed". The database is whole.

## Mappings

The daemon cannot see which pages are dirty, and dropping pages writes the dirty ones back first. So the write-back itself is
refused, if its descriptor was open, and the inode had pages, before the eviction. The kernel hands that error to `msync`. The
price: a mapping that was clean at the eviction cannot be stored into afterwards either. A descriptor that is first mapped later can.

## Open files and zombies

Three reports had one root. The 45 s for which an unlinked file is kept rested on a sum, "a report period and an eviction", and
nothing made its terms true.

| what broke the sum | cure |
|---|---|
| Reports ended with the session, and an idle descriptor joined the next only when it was used. | They are the client's (`file::reports`), and open a session if need be. |
| Heartbeats sent straight to the managers kept a session for ever. | They count for 60 s from the last that came by a relay. That replaced the client's own five minutes for a stuck runtime. |
| With the managers away, or newly elected, nobody is evicted on time. We found this one by reading. | See below. |

| way to keep the files | verdict |
|---|---|
| Drop the heartbeats to the managers, so that eviction always comes at 30 s | It brings back the [evictions of busy clients](starving.md), and does nothing for the third row. |
| A longer grace | Space comes back later for everybody, and no length outlasts absent managers. |
| Each shard tracks who has what open | A close would have to tell it: a third request for each file of a checkpoint. |
| **The managers say whether every session has been heard in time, and shards reclaim only then** | Chosen. One bit in a reply that is sent anyway. |

The price: while the managers are away no space of deleted files comes back, and one cut-off client delays it by up to 45 s.
On real mounts, cuts of 15, 40 and 58 s from the metadata servers now cost no file, one of 75 s ends in an eviction, and a zombie's lock was freed after 60 s.

## A shard without a leader

File locks were freed only when *every* shard had logged the fence, and for a reason: a lock on one file guards others.

| way | verdict |
|---|---|
| Free a lock when its own shard has the fence | Shards hear of it up to a heartbeat apart, so every eviction would have a moment with two writers. Not built. |
| The new holder carries the fence's version, and shards wait for it, as CephFS's epoch barrier has them do | Exact for the new holder, but not for those whom it tells. It costs a field in every request, and the holder's cache. Not built. |
| **Wait for the shards that have a leader.** The others' replicas keep the fences, and a new leader logs them first | Chosen (23769e6). |

**That opened a hole, which we first meant only to write down.** To the managers, a shard whose majority is cut off from them looks
leaderless, though it works. With the evicted holder on that side too, the simulator had it `fsync` a guarded file *after* its lock had
passed on. No server there can know, so the client must: a session with file locks begins no change unless it has been vouched
for within 20 s (`session::lease`). Sessions without locks are not held back, or a cluster that had lost its managers and half its
relays would stop for all.

### The barrier after all

A change that was begun under the lease is repeated until it is answered. We brought that about in the simulator: a holder renames on a shard that is down,
and is evicted; the shard comes back when no manager is left; the next holder sees that the name is free; and then the rename lands.

| way | verdict |
|---|---|
| Stop repeating when the lease ends | Only shortens the window: a relay holds a request for 20 s, and a paused server for ever. |
| Give the *shard* the lease: it takes no guarded change unless it has lately heard the managers | Exact for everybody, and the client's lease could go. But the managers could then pass over a shard only after 22 s, and with them away no lock holder could work. |
| Servers pass the fences round, as they do the map | A race, which a client that reaches both sides of a partition wins. |
| **The new holder carries a barrier** | Chosen. |

We had priced the barrier too high. With the *current* version of the fences it would rise whenever any client unmounts, void every lock holder's cache, and stall them all if the
managers died before the last version had spread. So a shard hands out the version at which it last took locks from an ended session. That is rare, and every shard
with a leader has logged it already. It costs a byte in each request.

The story then still failed for a rename *between* shards: the coordinator had not heard of the eviction, and the shard that had did not know whose change it prepared. It is told now.

The barrier protects only the next holder's node. For the others, the shard [got a lease after all](bugs/late-change-beside-a-third-node.md), which a session can renew in place of the managers.

## Silence that outlasts a leader

**The problem.** In `faults --wide`, seeds 74 and 75, appends waited 107 and 76 s for a writer that had been killed. Each new leader of the managers began its 30 s again.

Our first design was to log the silence, and we did the sum before we built it. In seed 74 the managers die 18 s after the writer and stay away for 41 s. So a leader that went on
from 18 s would evict at 72 s, and one that knew everything at 61. No memory of the managers' can keep the 60 s. **The fault was that a write lock waited for the managers at all.**

| way | verdict |
|---|---|
| The relays tell a new leader how long ago they heard each session | No log, and it counts the time without a leader too. But a relay that has restarted cannot say, and in these runs one restarts in most episodes. Not built. |
| **The managers log the silences that they have listened to** | Built, for file locks and orphans. Once a second, and only while some session has missed a heartbeat. |
| The shard ends just that writer's registration | The writer's session would live on, and read its own dropped bytes over the next writer's. Not built. |
| **The shard fences the session in its own log**, as each Lustre target evicts by itself | Built. A write lock guards one file, so no other shard need agree. The client already ends its session at the first refusal. |

A shard has elections too, more often than the managers, so it also logs its count: one *strike* for each 1.5 s in which a recall went unanswered, all struck off by any message.
It evicts only while the managers are away or themselves miss somebody. Otherwise a shard that one relay cannot hear could evict a client that is known to live.

**What the lease's proof needed.** A session may wake while no manager leads, and get a lease from a relay that the next leader never hears. That matters only to a shard that will not log the
fence. So inherited silence counts only while every shard has a leader, and otherwise the leader waits its own 30 s, as before.

A leader used to take its relays for heard until 3 s after their last heartbeat. That did no harm while each break wiped the count. It now counts only up to when half of them last reported.

With the same seeds and faults, in a debug build at a load of about 50, the longest stalls were 31.9 and 32.1 s. In seed 74 it was the shard that evicted, 32 s after the kill and 28 s before the managers were back.
Played again with the barrier and most of [the loose ends](loose-ends.md), at a load of about 130, both kept every promise in 48 and 51 faults, and stalled for 33.3 s at most.
The price: a client that reaches only the managers, and holds a write lock that somebody asks for, is now evicted after 30 s and not 60.
