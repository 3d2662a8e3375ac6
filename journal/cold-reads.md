# A shard does not wait for its disk

**In force.** But small files' bytes now lie [in the log's files](values.md), and not in blobs.

**Problem.** A shard's one thread read each cold row from RocksDB itself. So a server read cold files one at a time for each shard, at a fifteenth of what its disk gives to 32 readers, and creates waited behind them.

## Options

| option | |
|---|---|
| Answer queries on other threads, from snapshots | Every rule about locks, transactions in doubt and leases would have to hold across the wait. Not built. |
| Let every read of the store fail with "not yet" | Touches each read in `namespace` and `shard`, and operations have side effects between their reads. Not built. |
| **Read a request's rows ahead, before it becomes an operation** | Chosen. The request is only delayed, as the network may delay it, and is then answered from the present table. A row that is missed is still read, on the shard's thread. |

The rows that come back are kept in a small map beside the overlay, since RocksDB caches no blob. The map is dropped whenever the overlay forgets a layer, which is the only time at which a stale row could show.
Applying an entry asks for its old rows first and does not wait, so the readers run ahead of it. In the simulator every seventh row is cold.

## Figures

1,000 ranks read 60,000 of 300,000 files of 4 KiB from one server with two shards, with its table in and out of the page cache. Each cell has three runs. **The machine's load average was 80 to 200,** so the rates say little, and no idle machine has repeated this.

| | warm: files a second | server's CPU for each, µs | cold: files a second | CPU, µs |
|---|---|---|---|---|
| Before (b032efdd) | 22,100 to 31,100 | 42 to 45 | 7,400 to 8,900 | 107 to 120 |
| Always on other threads (f756bd7a, a development build) | 14,800 to 19,900 | 115 to 124 | 18,300 to 19,500 | 150 to 153 |
| The same, a release build at a higher load | 10,000 to 15,100 | 87 to 114 | 8,800 to 13,600 | 144 to 165 |
| **On other threads only while reads are slow** (ae70b5b5) | 17,800 to 22,000 | 50 to 52 | 10,100 to 12,300 | 121 to 131 |

**Wrong guess:** that a handoff costs about 15 µs. It doubled the CPU of a warm read, because RocksDB takes every blob for uncached. So a shard now reads for itself while such reads average under 30 µs.
The last row's cold rate is 0.49 of its warm one, just under the aim of a half.

## Access times

Opening a file whose access time is a day old still waits for a sync, which all opens of a turn share. Followers now read those inodes ahead too. The cost for millions of files has not been measured.

We considered logging an intent for a block of inodes, and their times later. A failover would then leave the whole block in doubt, and a purge would have to spare files that nobody had read. That is a weaker purge, so it was not built.

## Left

Listings, scans, a large file's pages of extents, and another shard's probes still read on the shard's thread.
