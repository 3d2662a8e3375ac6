# How the store takes a burst

**In force in part.** The overlay and the packed rows stand. The time limits gave way to [limits of size](put-off-work.md).

**Problem.** In the [baseline](baseline.md)'s checkpoint the shards' threads took 30 to 43% of each
server's four cores, and RocksDB's flushes and compactions up to 25% more, while the servers were
saturated. A profile showed where:

- Each megabyte of writes went into RocksDB's skip list on the shard's own thread.
- Every change read its session's stored reply, twice on the leader. Those keys are rewritten at
  each checkpoint, so the read went to disk blocks and decompressed them.
- Blocks were full of 4 KiB files, which compaction tried to compress and then copied again.

## Chosen

The log is what makes a change durable. RocksDB only has to have it before the log is cut. So:

1. A shard's writes go to a hash table that holds a whole checkpoint (48 MiB). Another thread gives
   it to RocksDB as one sorted batch once the burst is over, or after 4 s, or when it is full. Keys
   are sorted only if somebody scans.
2. The last sequence number of each slot is kept in memory, so only a true repeat reads the store.
3. Values from 1,000 bytes go to blob files, uncompressed.

CPU samples of four metadata servers over four rounds of 50,400 files of 4 KiB, read-back included,
at about 1,000 samples a second. One run each, on a machine with a load average near 100:

| threads | sorted overlay of 1 MiB (as at `cbfab18`) | hash overlay of 48 MiB |
|---|---|---|
| shards, which clients wait for | 41,271 | 24,277 |
| saving | none | 7,793 |
| flushing | 5,104 | 5,077 |
| compacting | 11,167 | 4,373 |

The second profile then showed 45% of flushing in a software CRC: the `rocksdb` crate builds without
SSE 4.2 unless told. `.cargo/config.toml` now tells it.

After that the top of the profile was the kernel, zeroing pages. The allocator gave memory back a
second after each checkpoint, and faulted it in again during the next. A metadata server now keeps
it: 23,412 samples in the shards' threads became 16,667, and 13,980 in the network's 10,473. Giving
RocksDB the same allocator too moved page faults into the saver and gained nothing that we could see.

**Cost.** A server's memory stays at its high-water mark. Up to 48 MiB more memory for each replica, and as much more log to apply after a crash.
The work is put off, not saved, except for counters that a burst rewrites thousands of times.

When the saver runs, and what else waits for a burst, has [since changed](closes.md).

**Not done.** Running the saver at a low priority would hide it better, but under lasting load it
would starve, and a leader with a backlog hands over: load alone would cause elections.

**Blob files have no cache of their own.** We once blamed that for [slow analysis](analysis.md), and
were wrong.

## Packed rows

In a long run of creates, a fifth of the servers' samples were still the kernel zeroing pages, most of
them for the hash table: a row took two allocations and its key twice. Rows now lie end to end in large
chunks (`native::layer`), and the encoder no longer calls `memcpy` for each small number. For 2 million
creates on a busy machine, one run each, samples fell from 117,000 to 90,000, and those in zeroing from
18,000 to 1,900.

On an idle machine the gain is small, and the ranges overlap. `benchmarks/one-machine.sh`, three runs
each in turn:

| | c4a5869 | dd7b0b6 |
|---|---|---|
| slowest create of nine rounds, s: median, worst | 0.97, 2.16 | 0.84, 0.88 |
| CPU for a create, µs: median, worst | 39, 78 | 33, 37 |

The old code's worst round was the first that the machine ever ran.
