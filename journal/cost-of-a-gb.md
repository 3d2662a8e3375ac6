# Seeks and CPU for a GB

**In force.** The change under "The mount's reads, cured" was [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went), and [is back](streams.md).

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

### The mount's reads, cured

The cause was [the arena](object-cache.md#the-caches-own-memory). By `perf` its copy took a tenth of the mount's time. And a third of all bytes went into fresh pages of 4 KiB, since the cache evicts when a fetch begins, and the arena had given those pages back before the bytes came.

Six `dd` read 256 MiB each from 12 servers on tmpfs, three times in a row, in release builds at a load of about 250. The mixed run is the one that judged the arena. The setting is 320 MiB, and an idle mount has about 70.

| | passes | CPU-s for a GB: median, range | peak memory, MiB | growth of the peak in the mixed run |
|---|---|---|---|---|
| Release 0.3 | 9 | 0.79, 0.59 to 1.02 | 360 to 380 | |
| Every piece in the arena | 9 | 1.10, 1.00 to 1.54 | 499 to 507 | 325 |
| The same, and it keeps its freed pages | 3 | 1.02, 0.97 to 1.10 | 491 | 512 |
| **Pieces over 512 KiB stay in the heap** | 9 | 0.83, 0.61 to 1.10 | 400 | 437 |
| The same, and the heap frees pages after 100 ms, not 1 s | 6 | 0.87, 0.68 to 1.07 | 390 | 348 |
| The same after 25 ms | 6 | 0.99, 0.81 to 1.32 | 386 | 327 |

**The price** is a passing peak when small reads replace a stream: the heap keeps the evicted pages for a second, while the arena grows. After each step of the mixed run the growth was 277 to 333 MiB.
The arena alone had as high a peak under several streams, whose replies it held beside its own pages. A quicker heap was no clear gain, and would bear on writes too, which were not measured with it.
