# The client's cache, and how few requests it can send

**In force in part.** The cache, shared requests and the probe stand. The `Write` lock that was only for readers gave way to [write locks](write-locks.md).

**The problem.** At a barrier the 21 ranks of a client resolve one path and create 21 names in a
directory that it has never seen. Anything that each rank, rather than each client, asks of *one*
shard is 400,000 requests there. Meanwhile no answer may be stale, so the usual remedy, a cache with
a timeout, is out.

The rules are in `docs/design/protocol.md`, and `crates/client/src/cache` follows them without I/O. What was
left to decide was when *not* to send.

## What was measured

`shoal bench checkpoint --clients 1000 --ranks 21000 --bytes 0` on 4 metadata servers, with each
device taken out in turn by a patch of one line. Two runs each. The machine's load was 80, so only
the counts mean anything.

| | requests for each rank |
|---|---|
| as shipped | 1.104, 1.105 |
| every rank sends its own lookup | 2.055, 2.059 |
| no probe: all 21 creates trust "not split" | 1.909, 1.914 |
| a shared request leaves without yielding first | 1.104, 1.105 |

The floor is 1 + 2/21 = 1.095: a create for each rank, and a lookup and a probe for each client.

## Sharing a request without sharing a stale answer

The textbook "single flight" is not linearizable. A caller that joins a request already sent may get
an answer from before a change that was acknowledged before it began. So a late caller only waits
in the hope of a lock, and failing that takes the *next* request, which was surely sent after it
began. It never waits for a third, which is what keeps a storm from feeding itself when replies
come slower than the lease.

The first caller yields once before it sends, so that those woken with it count as early. The table
shows no gain, because those replies all came within the lease and their locks served the late
callers. It halves the requests only when the lease lapses on the way or the shard grants no lock
(the test in `flight.rs` has the case), and was kept since that is the overload that matters.

Only the same user shares a request. Sharing between users would have meant checking permissions
again for each and asking again after a refusal, for a case that a compute node hardly has.

## The probe

A client that is unsure whether a directory has split sends one request, and holds the others.
The trap was where "not split" may be learnt. The lookup in the parent can say it, but at a barrier
every client hears that before any has made the directory split, and the probe would never happen.
So only a reply about one of the directory's own names counts.

The price: if the probe itself is stuck behind a paused lock holder, that client's other requests
*to that directory* wait with it, for one lease at most. A directory known to be split has no probe.

## A lapsed lease gets no request of its own

The plan was a `Renew` shared by all callers. But the lookup that found the lease lapsed renews it
just as well, and if the epoch has changed it is one round trip instead of two. So `Renew` is sent
only for files that are dirty or long open.

## The `Write` lock is for readers, not for safety

A write should wait until the shard knows to call for it, or `tail -f` elsewhere misses it. Taken
strictly, a create whose reply took over a second would be followed by a renewal before its first
write: a third request for each rank, just when the servers are overloaded. So a reply that has
just come is taken at its word for 200 ms. What is risked is that a reader in that moment sees the
file as last committed, which is all that the promises say.

## Listings

A round is the next page of every stripe, which lets the inodes that live elsewhere be fetched in full
requests.

At first a listing was streamed from its snapshot, two rounds at a time, and `ls -l` of 400,000 names
on 8 shards took 414 requests. But a snapshot is its leader's alone, and a program that has seen part
of a listing cannot be made to start over. So a failover during `ls` of a checkpoint gave `ESTALE`.

| way | verdict |
|---|---|
| Followers pin too, as the cut is logged | Not built. Each listing would hold memory on three servers for a minute, and a follower that has restarted or been sent the table has no pin. The error gets rarer, and stays. |
| Go on from a new snapshot if it has all the names shown so far | Not built. It fails for `rm -r`, which deletes what it has been shown, and must remember the names anyway. |
| Read all names before showing any | Built. Nothing that happens to the servers afterwards matters. |

The names are kept encoded, at a dozen bytes each beside the name. Attributes and their locks would
overflow the cache if they came with them, and were never part of the snapshot. They now follow the
reader, from the directory as it is then. That doubles the pages of a large `ls -l`, and changes nothing
for a directory of one page to a stripe. The price is time to the first name, and memory, in proportion
to the directory.

## Bugs found

- That listing first took 7,888 requests. Inodes were grouped by sorting their ids, and the shard
  had since moved to an id's low bits. Only a test that counts could have seen it.
- **A wrong answer**, found by `shoal check contention` the first time that two processes shared a
  mount: a reader saw one appended record twice and missed another. The client showed its own
  unflushed append at the offset it expected, and another client's commit got there first. Now a
  read commits pending appends, and is never shown one that has no place yet.

## A stat that is overtaken

Simulator seed 2,601,417, one of 5,123 new ones, had a `stat` give a file's mode from before a `chmod`, with its size from after a later write.
The answer had been slow, and meanwhile another thread had opened the file. We put the newer size into the older answer, so that no thread
would see the file shrink. Now all the attributes come from the newer one. The client's own unflushed writes could do the same. They can follow another
client's `chmod` only under a new `Write` lock, so a `stat` that such a lock has overtaken asks again, three times at most.
A `chmod` and a write by other threads of the *same* client can still both overtake it, and show only the write.
