# Simulating the shipped code

**In force.**

**The problem.** The worst bugs need a fault within a few milliseconds of one particular message.
Real processes give a few hundred faults an hour and never the same run twice.

**How much to run.** Driving only the state machines is fast, but leaves out the relay, the session
and the client's cache, which is where retries and leases live. So the simulator calls the same
`serve` functions and the same `Client::start` as the program does, with real handshakes and frames.
Only sockets, clocks and disks are fake.

| way | verdict |
|---|---|
| One tokio runtime with a paused clock | Tasks do not say whose they are, so no process can be paused or killed. |
| madsim | Replaces tokio for the whole build; the tested program is then not the shipped one. |
| turmoil | The right shape, but wants its own socket types and steps every host on every tick. |
| A paused runtime for each process, stepped when bytes arrive or within 10 ms | Built, in about 500 lines. A pause is not stepping; a kill is a drop. |

Only the last was built. A run covers 42 simulated seconds on average. A hash of every byte that
crosses the network is the same on each replay, and a test holds it to that.

**The checker** walks the history once against a model of POSIX, keeping every explanation that still
holds. We wrote it instead of using stateright's because a create whose client died has an inode
number that nobody knows, so one step has several possible results. The end of each run reads the
whole tree back into the same history, which is how durability is checked; a retry that is applied
twice shows as an error or an append that the model cannot explain. Then come `fsck`, the shards'
reports, and in one run of four a wait until every orphan is gone.

**It passed 600 seeds at the first try, which proved nothing.** So bugs were planted
(`crates/sim/bugs`), and two showed how blunt it was:

- Acknowledging before the sync survived until seed 876. A fault at a random time mostly finds nothing
  under way. Now two faults in three wait for a change to begin or to be acknowledged, and the same
  bug fell at seed 55.
- A leader answering without its lease survived all 2,000 seeds. It needs a client that reaches the
  old leader and nobody else, which random partitions rarely make. With a fault for just that, it fell
  at seed 46.

Programs also spend most of a fault blocked, so nobody was reading the cache when it mattered. Each
client now has one that only asks the same question again and again.

All ten that it can express are caught (`crates/sim/bugs/plant`, at 55064cb; any change to the
workload deals the seeds afresh).

| planted bug | first seed that fails |
|---|---|
| no recall of conflicting locks | 2 |
| a truncation that leaves the bytes (added later; at 42500ed) | 2 |
| reading past a prepared change | 3 |
| forgetting a stored reply | 4 |
| voting straight after a restart | 49 |
| no recall of a lock on subdirectories | 66 |
| no wait for the last leader's leases | 83 |
| answering without the leader's lease | 220 |
| collecting without the fence | 247 |
| acknowledging before the sync | 445 |

So the 120 seeds of `make test` would miss the last three. A change to those parts deserves 2,000.

**What it found.** Less than I expected; the crates had their own seeded tests first.

- A client cut off from its object servers gave up a *write* after 55 s, inside the promised 60 s
  (seed 836 of the first version). Writes now wait 120 s. The check was wrong too: it excused any error
  after 60 s, whatever the cause. Now only an eviction or an outage longer than that excuses one.
- A client that woke after its eviction with a write to flush hung for two minutes (seed 13636). The
  object servers refused its old map, and an ended session is sent no newer one. It now fails at once.
- A new shard was given a directory before it had heard that it was born, and refused to split it
  (seed 1002519, which passes with the fix). Having the directory is now proof enough.
- The search of one Raft group found a deadlock and a panic (`rejoin.md`), and damaging real files
  found an endless loop in RocksDB (`store.md`).

| commit | seeds | calls checked | faults | simulated | failed |
|---|---|---|---|---|---|
| 484eaa1 | 0 to 9,999 | 13.6 million | 132,000 | 116 hours | none |
| 55064cb | 10,000 to 19,999 | 13.7 million | 132,000 | 117 hours | 13636, above |
| 9826343 | 20,000 to 29,999 | 13.5 million | 133,000 | 117 hours | none |
| bbc6350 | 1,000,000 to 1,001,999 | 2.8 million | 23,000, of which 1,993 lost tables | 23 hours | none |
| b4e7d4b | 1,002,000 to 1,003,999 | 2.9 million | about as many | 23 hours | 1002519, above |
| a87aaa6 | 0 to 1,999 | 2.8 million | | 23 hours | none |
| 3e18e83 | 140,000 to 147,999 | | | | 140991, which [lost a create](rejoin.md) |

A new kind of fault would deal every seed afresh, so tables are lost only from seed 1,000,000 on.

The workload is too small to make a burst, or to use up a shard's million locks. So from seed 2,000,000 on the disks
*say* that they are in a burst for nine tenths of the time, shards have room for 4, 30 or 1,200 locks, and every client
hoards them. A counter in the code showed, in 30 such seeds, 40,659 times that a follower had put off applying, and 22,775 locks
given back. The first 1,000 passed at 773270b, and the next 1,000 at 5030014.

**A seed is no regression test.** Any change of the protocol deals it afresh. After one, seed 103185 passed with its
bug put back, so that bug has a story of its own as well.
At 2dec257 seed 140991 too passed with its bug put back. Both stories failed, as they should.

A seed takes 0.4 s of one core. Each of the thirteen faults that destroy nothing struck about 8,800 times in each
10,000, besides 2,300 old disks, 5,000 empty ones, 3,800 flipped bits, 4,000 new servers and 2,700
drains.

**What it cannot see.** RocksDB, raft-engine and the overlay; FUSE and the preload library; races
between threads, and a pause in the middle of a turn; full disks and full socket buffers; load. Its
directories have a handful of names and its files a megabyte or so at most, so listings are one page, splits are
asked for and not provoked, and no file reaches a second segment.

The check that excuses an error after a long outage for a time let a *read* give up after 50 s. It is
back at 60 s for every call, and a read now waits 65 s instead of 55.
