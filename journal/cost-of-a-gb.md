# Seeks and CPU for a GB

## Spinning disks

**Problem.** By the studies of release 0.3, a spinning disk sought 0.7 times for each MiB written and 1.1 times for each read. The target is 0.35.

We used the studies' model of a disk, under ext4 on 13 servers, with 32 clients of 64 MiB. The model has no cache and reorders nothing. No real drive was tried. Each figure is seeks for a MiB, from one run on a busy machine.

| | disks of | checkpoint | restart |
|---|---|---|---|
| Before (ce697046) | 62 MB/s | 0.71 | 1.18 |
| One batch of 32 MiB; regions read ahead by `fadvise`, beside four readers (eedbab98) | 250 MB/s | 0.61, 0.71 | 1.49, 3.60 |
| **The same batches; one reader, which reads the region itself** | 250 MB/s | 0.59 | 0.28 |
| The same | 62 MB/s | 0.13 | 0.32 |

We expected `fadvise` to give one long read, and it made more seeks than no read-ahead. Fragments of 4 MiB, as in the studies, would need objects that a client has no memory for.

**Writes meet the target only while the disks are the limit.** A batch is what has queued, and the faster disks were about half idle. A put does not wait for company, since that would delay every small file.

The kernel's `rotational` flag is 1 for this machine's virtual flash, and 0 for the model. A timing alone would be fooled by a real drive's cache. So a server uses both.

## CPU

**The target, twice the floor, is missed in every row.** `benchmarks/data-path.py cpu` ran six `dd` of 256 MiB on 12 servers, with cold reads, and `data-floor.c` in the same run. These are CPU-seconds for a GB, in three alternating turns of release builds, at a load of about 70 on 32 cores.

| | floor | before (ce697046) | after (a9c28654) |
|---|---|---|---|
| Mount, writing | 0.59 to 1.01 | 1.87 to 1.92 | 1.76 to 1.85 |
| Mount, reading | 0.31 to 0.44 | 0.85 to 0.97 | 1.28 to 1.75 |
| Mount, reading degraded | 0.37 to 0.62 | 1.07 to 1.23 | 1.34 to 1.94 |
| Servers, writing | 0.37 to 0.47 | 1.20 to 1.50 | 1.16 to 1.28 |
| Servers, reading | 0.28 to 0.48 | 1.53 to 1.81 | 0.94 to 1.44 |
| Servers, reading degraded | 0.28 to 0.48 | 1.55 to 1.79 | 1.19 to 2.05 |
| Servers, for a GB rebuilt | 4.8 to 7.6 | 20 to 27 | 18 to 26 |

- **Direct first reads** are the only change to the servers' reads, and gain about a third. The degraded rows read their files a second time, and so through the page cache.
- **One trip to a thread** for a write and its sync is the only change to the servers' writes. Its gain is within the noise.
- **The mount's reads became dearer.** Between the two commits the cache moved into shared memory, which copies each fetched byte. That is the likely cause, and was not isolated.
- **This small rebuild became slower,** from 2.3 to 2.9 s to 3.3 to 4.0 s. It begins just after reads, which [the link's pace](wide-rebuilds.md#yielding-the-link) remembers for some seconds.

We expected the second sum to matter. By `perf`, the frames' CRC is 3 to 5% at each end, so it stays, and a flipped bit on the wire is still only a retry. More goes to clearing fresh pages (23% of a writing server, 11% of the mount), to the mount's own copies (18%), and to switching and waking threads (10 to 22%). None of those is cured.
