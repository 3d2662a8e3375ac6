# Checking shared files against their contract

**In force.**

The write locks were checked by someone who had not written them, from the contract and not from the code: random calls
under faults, a reading of the protocol, and a reading of the tests that replaced those of the withdrawn rules.

## The judge

The calls and their judge are one crate, `testing/shared-file`. The simulator (seeds from 4,000,000) and
`shoal-check overlapping-writes` only record. Six or seven clients, with up to three threads each, write, append, punch, truncate,
read, `stat`, sync, close and reopen one file. Its cells are 11, 331 or 4,099 bytes, and each names the write that filled it.

Three ways to judge were weighed. Only the last was built.

| | |
|---|---|
| Linearizability, by Porcupine, with an eviction as two more steps | It asks more than the contract. A read asks the shard, and then lays its own client's later writes on top, so it may show the second of two writes that both overlap it in time and not the first. ext4 does too. And what a read-only descriptor sees is no prefix of any order. |
| A search over orders of the changes, with reads as observers | Exact, but a failover leaves a dozen changes pending together, and their orders multiply. |
| **No search** | For each answer, find the changes that are *due* to it. It must show each, or something that may have come later. Where it shows one of two concurrent changes over the other, that is an edge, and the edges with real time must have no cycle. |

The rule for read-only descriptors is then one function, `falls_due`. Evictions need no model at all. A change is *kept* once
anything proves it: a sync, close or truncation that succeeded, another client's read of it, or another client's read of a *later*
change of the same client. A kept change is due from when it returned. So "dropped whole", "never read by anybody" and "no loss in silence" all
come out as an ordinary missing write.

What it cannot see:

- An append through a mount is not told its offset. If nobody reads it, only the size shows that it is missing, and only in a file that
  is not truncated. So some files are pure logs.
- A size that counted a write which was later dropped.
- Which relay a writer has. So a reader may pass over any writer while a metadata server is silent. The stories in
  `sim/src/writers.rs` are exact about that.

**A wrong guess:** that contention is the hard case. In the first run on real processes a client was evicted and another killed, and
*no* write was lost with either: twelve threads on a few hundred bytes recall every lock within milliseconds. Now a share of the files is
written sparsely, and has no readers.

## What it found

| Planted bug | First seed that catches it |
|---|---|
| a lock is called back only if it has the first byte | the 1st |
| a silent writer loses its locks unfenced, so its late commit lies on top | the 8th |
| a new leader forgets one of several writers | the 6th |

On real processes `overlapping-writes` caught the three with no fault, with two and with three.

In the real code the seeds found no wrong bytes. They found one wrong error, and the reading found five more faults. Each was seen to fail before its cure.

| Fault | Found by | Cure |
|---|---|---|
| A close that was cancelled while it compacted had ended the registration, and the client did not know. Its next write was seen by nobody. | reading | The lock is forgotten when the commit's reply comes. |
| After an eviction, a `stat` on a client with an idle descriptor for writing passed over a silent writer. | reading | It looks for such descriptors in ended sessions too. |
| A reader passed over a live writer whose relay was well. The writer's "still committing" went down a shortcut to the dead leader. | a stricter story: only one server of each cluster may cause misses | It goes through the relay too. |
| A read that left the queue took the places of all earlier demands in its bytes with it. Writers that read before they write could starve a `stat` or a truncation. | reading | The queue is a linked list for each byte. |
| Waiters could fill a leader, which then refused the extents that the awaited commit needed: a deadlock until they gave up. | reading | Those requests share the room that commits have. |
| A truncation that was under way at an eviction failed with `EACCES`. | seed 4,000,017 | It is tried again in the new session. |

## What is left

- **A generation can come back.** The log keeps nothing of one that has ended, so a late request for a lock registers it again. If a commit of that
  generation is late as well, and its client has given it up, it can land on later writes. It needs a commit that timed out or was cancelled, and both messages
  held back while another client writes and commits. This was reasoned, not seen. A cure is for the log to number registrations, and for a commit to quote that number. (That was then built: f69e635.)
- **Each dead writer costs a reader one deadline.** `ls -l` over the open files of twelve dead nodes takes twelve, until they are evicted. The withdrawn rules did not wait for a writer
  that had long been unheard. The contract allows it.
