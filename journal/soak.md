# The soak

**The problem.** `shoal-check` judges answers, and looks at no memory or disk. `benchmarks/soak.sh` runs 36,000 files every 15 s, their removal, a lone user and
one fault after another. It holds the last third of its samples against the second: memory may grow by a tenth, disk by a fifth and latency by half. The limits were
set before the first run, and have not changed. One server of each kind is never hurt, since a new process has leaked nothing.

All runs were on one machine of 32 cores, at a load average of 14 to 270.

| minutes | rounds | faults | the spared metadata server's memory in each third, MiB | verdict |
|---|---|---|---|---|
| 27 | 104 | 56 | 504, 942, 1,082 | **failed** on that alone |
| 48 | 181 | 98 | 705, 1,151, 1,280 | **failed** on that alone |
| 12, with the cure below | 47 | 27 | 433, 505, 560 | within the limit, by 3 MiB; too short to tell |
| 60, at b14a7f1 | 223 | 125 | 531, 605, 644 | within the limits; but it still rose by 6%, and a mount's was 126, 150 and 168 |

No run had an error or a wrong byte. Disk, latency, threads, open files and the other spared nodes' memory were level.

## A cache full of the dead

We took the first failure for RocksDB's cache of 512 MiB filling up, and ran for longer. But memory went on rising by 8 MiB a minute after the cache must have been full.

Rust's heap and RocksDB's have different allocators, so `smaps` tells them apart. Over 40 rounds with no faults Rust's grew from 250 to 365 MiB, most of it in the first 16, and
60,000 sessions alone added about 10. RocksDB's grew from 80 to 780, for a table of 18 MB beside its blobs. The cache kept the blocks of files that compaction had deleted,
until newer ones pushed them out. Now they leave with their file (`uncache_aggressiveness`). After 10 minutes the server has 540 MiB, where it had 850 to 970.

That the later rise was glibc's heaps being cut up by those blocks is a guess. A table that really fills the cache has not been soaked.

## What still rose

A build that samples its allocations ran the soak for 33 minutes and 73 rounds, at a load average of 200 to 400. The figures are MiB, as means of each quarter.

| | | | | |
|---|---|---|---|---|
| The spared metadata server: resident | 369 | 479 | 538 | 552 |
| in use of Rust's heap | 63 | 78 | 81 | 79 |
| in use of glibc's heaps | 49 | 43 | 30 | 18 |
| the size of glibc's heaps | 126 | 192 | 235 | 244 |
| A mount: resident | 166 | 169 | 190 | 197 |
| in use of Rust's heap | 84 | 93 | 101 | 105 |

So what the server uses is level, and what rises is free memory that its allocators keep. Only its table of cache locks grew throughout, from 7 to 20, and that has a bound. The mount's rise is its cache, which may take 300, and
what it keeps for each inode in the kernel's cache. By reading, a client also keeps some 30 bytes for each split directory that it has ever met.

## Two checks that could not fail

- The first run ended by waiting for no orphans, and found none at once, beside 3,614 objects. An unlinked file still refers to its objects for 45 s. It now waits for no objects at all.
- Its "packed" files mostly were not: 3,000 from 100 clients made 2,338 objects. Now 6,000 from 400 make 400 to 1,100, and a run in which none is packed fails.
