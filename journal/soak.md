# The soak

**In force.**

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

## An arena for each thread

At a1be90ae [an hour's soak](results/long-runs-at-a1be90ae.md) passed by only 4 MiB. After 41 minutes the spared metadata server had 468 MiB in Rust's heap, and 480 in about 80 arenas of glibc.
glibc gives each thread an arena, and what RocksDB frees there serves no other thread. In the cluster below 23 to 62 MiB were in use, beside up to 354 that were free.

Five servers with five replicas held the same data, each with another setting. Rounds of 20,000 empty files and 30,000 of 4 KiB were written and removed, at a load average of about 250.

| setting | glibc's resident MiB after 2.5, 5.5 and 11.5 minutes | CPU seconds in two spans of 90 s |
|---|---|---|
| None | 443, 562, 934 | 29.6, 32.1 |
| None, on a second server | 332, 493, 775 | 29.0, 31.8 |
| `malloc_trim` every 20 s | 355, 521, 619 | 30.3, 31.8 |
| A fixed `M_MMAP_THRESHOLD` of 128 KiB | 66, 62, 77 | 33.3, 32.5 |
| **Four arenas** (3f56617e) | 191, 188, 202 | 33.1, 31.9 |

The first span's differences are in compactions and reads, and the second span does not repeat them. The groups' threads took the same time under every setting.
The threshold saves most, but every memtable's pages must then be faulted in anew, and [faults are dear](closes.md). So we chose four arenas. Whether threads wait for them on many idle cores was not timed.
Rust's heap stayed within 40 MiB of its peak for the last five minutes.

**A soak of 17 minutes with the cure failed its limits on memory.** It ran a development build, for 51 rounds and 35 faults, with no error. The metadata server had 415, 432 and 516 MiB by thirds, where the hour's run had about 780 at 17 minutes.
Near the end 404 were in Rust's heap, and 114 in glibc's. The spared object server went from 111 to 152: it rose to 205 in one step, and then fell. The script asks for an hour, so this run cannot show whether memory is now flat.

The spared mounts were nearly level at 390, 402 and 417 MiB, which is over twice their earlier size. We did not find out why.

## An hour with four arenas

At 250b6776 [an hour's soak](results/last-runs-0.4.md) of a release build kept all its limits. These are the spared processes' medians by thirds, in MiB:

| | first | second | last | highest sample |
|---|---|---|---|---|
| Metadata server | 488 | 536 | 547 | 590 |
| Object server | 112 | 127 | 126 | 141 |
| Manager | 36 | 35 | 35 | 38 |
| Two mounts | 415, 385 | 424, 420 | 418, 421 | 478, 487 |

An hour cannot tell whether the metadata server's last 11 MiB are noise or a slow rise.

## A gap in the load

One removal took 70.6 s, beside a mount that was paused for 70 s. That is the script's doing. It holds a file open on that mount, and each program that it starts must first close its copy.
Tried apart, even `true` waits so, and a removal takes 0.1 s if another process holds the file. So the soak starts no checkpoint while a mount is paused. The lone user goes on.
