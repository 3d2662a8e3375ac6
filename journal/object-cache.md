# One cache of object ranges for each node

**In force.**

**Problem.** By the studies of release 0.3, a node's 21 ranks fetched one input 15 to 21 times, a netCDF slice fetched 16 times its bytes, and a restart asked for all its read-ahead at once.
The reader dropped an object as soon as it was read, "since the cache is the kernel's". But `read` has not used the kernel's cache since reads became coherent.

## Decisions

**An entry is a data fragment, and holds ranges of it.** Entries of one 16 KiB block would take 64 lookups for each MiB, and one hot block would keep a whole reply's buffer alive. Entries of whole objects would make a small read pay for 8 MiB.
Neither was built. A range that is on its way is in the entry too, so sharing a fetch needs no second table. A failed or cancelled fetch is a dropped channel, so nothing has to clean up after it.

**`quick_cache` evicts.** It resists scans, weighs and pins entries, has no threads or clock, and takes our fixed hasher, so the simulator replays. A stream reads each fragment in many calls, so an entry counts as used again only once more bytes were served from it than it holds.

**`O_DIRECT` keeps its read-ahead,** under keys of its own that are dropped once read. Without it, each MiB of a cold benchmark would wait for a round trip.

**A short run gets half its length ahead.** That bounds the waste of a slice that ends without warning. Strides are found among the starts of the last 64 runs.

**Read-ahead has the window that uploads have.** On simulated servers of 2 MiB/s, twelve ranks have 24 MiB asked for, where their first objects are 96 MiB. It was not measured on capped links.

## Figures

Twelve object servers, on a machine with a load average of 110 to 160 on 32 cores. So trust the bytes, and take CPU as rough. "Before" is a release build, and "after" is built at opt-level 1.
Bytes are those that the object servers read. Slices are of a file of 512 MiB, and the netCDF files have 256 MiB.

| times fetched | before | after | the mount's CPU-s for a GB, before | after | by |
|---|---|---|---|---|---|
| 21 ranks, one file of 2, 128 or 768 MiB | 19.6 to 21.3 | 1.0 | | | the cache |
| the same, 24 KiB | 3.5 | 1.2 | | | the cache |
| 8 KiB records out of order, Fortran's and Python's way | 17 and 118 | 1.0 | | | the cache |
| `ncks`, one level of 16, chunked | 16.6 | 1.33 | 15 to 31 | 4.1 to 5.4 | ranges |
| the same, classic | 16.1 | 1.08 | 13 to 44 | 2.8 to 6.3 | ranges |
| 4 reads of 4 KiB in each 16 MiB | 518 | 1.25 | 1,622 | 18 to 26 | ranges |
| 2 reads of 1 MiB in each 16 MiB | 4.8 | 1.05 | 12.7 | 1.0 to 1.1 | ranges |
| six nodes, every sixth record of 47,008 bytes | 1.35 | 1.00 | 4.2 to 5.1 | 1.3 to 4.0 | strides |

The last row is ior-hard's pattern, from a Python script, since IOR was not at hand. It went from 23 requests a MiB to 1.3. Its rate was 0.16 to 0.28 of the same calls in order, and is now 0.64, 0.61, 1.30, 0.69, 0.71 and 1.07.
The four low figures are each mount's first two passes, while its cache still grows and its CPU is three times as high. Our guess is page faults: with the caches full beforehand, its CPU was 1.2 to 1.7 s a GB against 1.2 to 1.5 in order. The rates of that run, 0.64, 1.3 and 2.6, say only that the machine was busy.

Python, run from a mount with five of its packages there, made 135 requests of the object servers at its first start, and none at its second and third.

`ncks` on a classic file's level went from 14 to 27 MiB/s to 28 to 71. Copying all of that file ran at 104 before, and at 89 and 122 after.

## `st_blksize`

Python's buffer has that size. Here it reads 8 KiB records of a file of 128 MiB, with the cache, in two runs.

| buffer | times fetched for 100 random records | the mount's CPU-s for a GB written in order | read in order |
|---|---|---|---|
| 32 KiB | 5 | 2.2 to 2.3 | 1.3 |
| **128 KiB** | 17 | 1.3 to 1.5 | 0.9 |
| 1 MiB | 105 to 113 | 1.9 | 0.9 to 1.0 |

We expected classic netCDF to follow `st_blksize` too. It fetched 1.08 times with either size.

## What failed

**Ranks in step fetched a file 6.6 times,** when the file was twice as large as a cache of 48 MiB. The leader's read-ahead pinned three quarters, and old hot entries held the rest, so each object was evicted before the second rank came to it.
Limiting one stream to a quarter gave 1.9 times. Keeping a third for hot entries, and not a half, gave 1.0. A rank that falls behind by more than about half of the cache still fetches for itself.

**A mount grew by 340 MiB under a setting of 256.** A reply is a little over 1 MiB, and we take it that the allocator's next size, 1.25 MiB, is all resident in huge pages. The cache now holds four fifths of the setting, and the default is 320 MiB, so it holds what it held for the figures above.

**A setting of 48 MiB was then too small for ranks in step.** It holds 38 MiB, under five objects, and they fetched a large file 1.7 times. Cutting hot entries to a quarter changed nothing. The test was given a setting of 60, until the check below found the cause.

## An independent check

**No old or foreign byte was found,** by reading the code or in any run.

**The small cache's cause.** A stream's last object could reach past its quarter, so it pinned up to 18 of the 38 MiB. With the hot third, too little was left for what the leader had just read. A stream now passes its quarter only when it is about to run dry, and the test is back at a setting of 48 MiB.
Passing it only with nothing pinned cured that too, but left a setting of 24 MiB with no read-ahead while an object was being read. An older test caught that.

**The setting bounds the cache, and not the daemon.** One mount with a setting of 256 MiB, and 73 MiB resident when idle, read a file of 900 MiB in these ways in turn. It was a debug build on a busy machine.

| reads | growth of the peak, MiB |
|---|---|
| one stream | 258 |
| 18 streams | 271 |
| 8 threads, 130 KB at random | 309 |
| 8 threads, 4 KiB at random | 332 |
| one stream again | 439 |
| all of that twice more | 444 |

So nothing leaks. Our guess is that the allocator keeps the pages of evicted small pieces. [The arena](#the-caches-own-memory) cured it.

**The cache had made tests hollow.** The simulator's auditor reads everything again after the collector has run, and got it from its cache. So could the reader that the stories of absent managers, old disks and replicas use again after each fault. These, and the checks of packs, growth and outages, now read direct, while the workloads still use the cache. The checker's auditor is a new client after a restart of all servers, so it was sound.

**Decoding** gave back the encoded fragments in 10,495 cases drawn from every code of up to 16 fragments, and a test now tries every choice of inputs up to 8+3. The library's plain, SSSE3 and AVX2 engines multiply alike by every factor. NEON was not tried.

## The cache's own memory

One mount with the default setting of 320 MiB read a file of 1 GiB as a stream, at random by 4 KiB, as a stream, at random by 200 KB, and as a stream. The machine was busy.

| | growth of the peak, MiB |
|---|---|
| pieces in the heap (mimalloc) | 533, 543 |
| the same without huge pages | 502 |
| the same, and freed pages are purged at once | 438 with huge pages, 416 without. A stream took twice the CPU. |
| pieces in an arena, with four fifths of the setting | 321, 326 |
| the same with three quarters | 312 |

So no option of the allocator was enough. We take it that a few hot pieces keep whole pages of their size class.
The cache now copies each piece into a mapping of its own, where any free page serves a piece of any size. It keeps a sixteenth of the setting resident for the next pieces, and gives other freed pages back at once.
It holds three quarters of the setting. The price is one copy of each fetched byte, which `O_DIRECT` does not pay. Four streams took 1.3 to 1.7 s of the daemon's CPU for a GiB, and 1.1 to 1.7 s without the arena: 8% more in all.
Later runs showed more, so [large pieces stay in the heap again](cost-of-a-gb.md#the-mounts-reads-cured).
