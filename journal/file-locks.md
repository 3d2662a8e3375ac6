# File locks by the hundred thousand, and those of closed files

**In force.**

## One input, 400,000 readers

HDF5 takes a shared `flock` at every open. A file's locks were one row, of at most 65,536, which each lock read twice and wrote
once. From the customer's measurements of c160246: with 20,000 holders a lock cost 14 times as much, and taking them took 70 s.
The client swept its own table at every lock and close as well. Curing that alone did not help: on a machine with a load average
near 80, 20,000 locks still took over 150 s.

| way | verdict |
|---|---|
| A node's ranks share one lock at the shard | Twenty times fewer, and still quadratic. It does nothing for byte ranges, and upgrades would have to be settled in two places. Not built. |
| A row for each lock, and scan the store for conflicts | Shared ranges overlap, so no one order of keys finds them. And locks are short-lived, so a scan would wade through RocksDB's tombstones. Not built. |
| **A row for each lock, and an interval tree in memory** | Chosen. The store sees only puts and deletes, as it does for the reply slots. |

On the same busy machine, through one mount, in one run:

| holders | to take them, s | a lock and unlock, ms | the same on a file with no locks |
|---|---|---|---|
| 20,000 | 6 | 2.45 | 2.86 |
| 72,000 | 16 more | 3.34 | 2.24 |

400,000 holders were tried on the table alone, not through mounts.

The locks of ended sessions used to be filtered out at each look. Skipping them would be linear again when a whole job dies, so a lock
now stands until its row is deleted, and the leader logs that a page at a time.

**The price** is memory on all three replicas, and reading the rows at a start. So a shard takes about four million locks. One owner may
still have 65,536 on a file, and one unlock of them all was one log entry of that size. It is now [spread over many](loose-ends.md#a-large-unlock).

## The lock of a closed file

The kernel tells the daemon of a file's last `close` after the call has returned. A refused `flock` or `F_OFD_SETLK` had long
waited a quarter of a second for that, but `F_OFD_GETLK` saw the lock in 200 of 200 tries (from the customer's measurements of c160246).

The rule had looked at the wrong party. What may be late is the *holder's* release, whoever asks: `F_GETLK` and `F_SETLK` could see such a
lock too. Waiting at every conflict would cost SQLite a quarter of a second for each busy database. So a lock that belongs to an open file is
now marked when it is taken, by a process id of zero, and only a conflict with one of those waits. FUSE passes both kinds on alike, so the
mark costs one look at `/proc` for each `fcntl` lock.

It is still a wait and not a proof: a release that takes longer, as in a failover, shows a closed file's lock.
