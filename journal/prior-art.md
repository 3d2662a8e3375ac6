# What is known, and what we took from it

**In force.** It tells which ideas the design took from others.

**Problem.** 400,000 creates in one directory in 2 s is 200,000 a second, durable, with a namespace
that stays one linearizable tree. Before designing we went through what others have done about the
three ideas that the customer named. All figures on this page are from the customer's research
notes, which give the sources below; none was measured here, and the papers were read there as
abstracts or excerpts only.

## Clustered metadata

| system | how it spreads the tree | what that costs | source |
|---|---|---|---|
| Lustre DNE | directories placed on servers by hand or round-robin; redo logs across servers | replies before the change is on disk, so clients must replay it after a crash: a recovery window of 150 to 900 s. Renames across servers take one lock for the whole file system | `lustre-release` 2.17: `target/update_trans.c`, `mdt/mdt_reint.c`, `obd_support.h` |
| CephFS | subtrees migrate with load | early reply too. On one machine: 1,200 creates/s in a shared directory with one server or four; 24 s stall when one dies | `doc/cephfs`, and the customer's runs |
| TernFS | 256 fixed, replicated shards; a directory stays on one | one directory is one server's worth; one coordinator for all work across directories | `XTXMarkets/ternfs`, README |
| 3FS | stateless servers over FoundationDB | every operation is a distributed transaction | `deepseek-ai/3FS`, design notes |
| DAOS | hashed objects, no kernel client | 111,000 creates/s a server with two copies, a quarter of its rate with one | IO500 submissions 772, 773 |

**Taken:** replicate before answering, as TernFS and DAOS do. It deletes replay, and with it the
recovery storm. Store the reply in the same record as the change (RIFL,
doi 10.1145/2815400.2815416), in slots as NFSv4.1 does.
**Left:** any single coordinator or lock; see [transactions](transactions.md).

## Directory striping

Lustre stripes by name hash, but by hand: its own split is off by default, waits for 50,000 names,
and is noticed at `getattr` (`mdt/mdt_restripe.c`). Its best IO500 result in a shared directory is
609,000 creates/s, and every run script that the notes read stripes the directory beforehand.
CephFS splits at 10,000 names after a delay of 5 s. Both are too late for a burst of 2 s. Lustre's
first `crush` hash took rank numbers for temporary suffixes and hashed such names alike (LU-15692).

GIGA+ (FAST 2011; 98,000 creates/s on 32 servers) lets servers split on their own and correct a
client's old map when it is used. CFS (doi 10.1145/3552326.3587443) and SwitchFS
(arXiv 2410.08618) keep the parent's times and counts off the create path.

**Taken:** maps as hints; the whole name hashed; times and counts for each stripe, merged on read.
**Left:** GIGA+'s repeated halving; see [splitting](splitting.md). No system that the notes found
lists a striped directory as one snapshot; ours does.

## Intent locking

A Lustre client sends what it means to do along with its request for a lock, and the server may do
it there and then (`mdt/mdt_handler.c`). Locks cover parts of an inode, and single names. But a
holder has at least 100 s to give a lock back (`ldlm/ldlm_lockd.c`), and in the customer's run a
paused CephFS client stalled all others for its full 40 s. Volume leases (Yin et al.,
doi 10.1109/69.790806) put many long locks under one short lease, so that a writer waits for the
short one at most.

**Taken:** intents, locks for each name and part, and one lease of 1 s for each client and shard;
see [locks](locks.md).
