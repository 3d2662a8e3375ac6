# One stream through a mount

**In force.**

## The problem

A study of release 0.5 found that one writer makes 1.2 GB/s, and `cp` within a mount 0.38. Neither parity nor the network bounded them. Each large write waited for a second thread to look at its caller, and was copied twice in the daemon. The daemon lacked `copy_file_range`, so the kernel spliced through its page cache.

## Each change by itself

The study's figures are of trials on release 0.5, with 12 object servers on eight cores.

| change | the study's gain | its price |
|---|---|---|
| A plain write's caller is looked at on the thread that took the request | One writer, 32% | |
| A write of 32 KiB or more is logged straight from the request's buffer | One writer, 35%, and 62% with the first | A write that waits holds its reader. So fewer than half of the readers may, and further writes are copied as before. |
| A fetched piece of over 512 KiB stays in its buffer | One reader, 12%. The mount's CPU fell by 19 to 31%. | [Memory, for a second](cost-of-a-gb.md#the-mounts-reads-cured) |
| The daemon serves `copy_file_range` | `cp`, from 0.38 to 1.72 GB/s | |
| An object server has four network threads, not two | One server on tmpfs, from 4.4 to 5.6 GB/s | 10 to 16% more CPU beside a slow disk |

Our own runs were on eight virtual cores of a busy machine, which also ran the servers. These are medians of seven turns of 96 MiB, in µs for a MiB, with the slowest turn in brackets. The servers were those of 8eb27889.

| | before (8eb27889) | with all but the second change | with all | the daemon's CPU, before and with all |
|---|---|---|---|---|
| Write, to a durable close | 985 (1,088) | 937 (1,191) | 956 (1,022) | 1,575 and 1,539 |
| Cold read | 927 (999) | 624 (1,221) | 751 (1,488) | 1,751 and 1,287 |
| `cp` within the mount | 4,953 (5,024) | 1,334 (1,774) | 1,281 (2,113) | 4,767 and 1,810 |

**The study's gain for a writer did not show here,** though the daemon's sleeps for a MiB fell from 9.3 to 5.5. We take it that the shared cores were the limit. `benchmarks/everyday.py` with `TASKS=write,read,cp` repeats this on an idle machine.

## A copy

The kernel locks the target for a copy, and takes no size from a `stat` meanwhile, just as for `fallocate`. So the daemon treats a copy as an allocation, and makes it of ordinary reads and writes. It honours `O_DSYNC`, clears the setuid bits, and sees the stores of this node's mappings. One request copies at most 16 MiB.
Sharing the source's objects would copy no byte, but an object belongs to one file.

## Parity and one checksum in a single pass

The blocks' sums are taken in the loop that makes the parity, 64 KiB of each fragment at a time, while those bytes are in the processor's cache. The code and the sums are the same as before, by `reed-solomon-simd` and `twox-hash`, which choose their instructions for any processor.

A small program with those libraries encoded objects of 8 MiB as 8+2. These are CPU-seconds for a GB, as medians of nine turns on a busy machine, and include 0.18 for a copy.

| | median | range |
|---|---|---|
| Parity, sums and the frames' CRC in three passes | 0.55 | 0.45 to 1.12 |
| **The sums with the parity** | 0.49 | 0.42 to 0.77 |
| The CRC too, which was not built | 0.40 | 0.37 to 0.63 |

That is about 4% of a writing daemon's CPU, and was not timed on a mount. The study's trial of this gained nothing there. The last row needs a frame whose sender supplies its payload's CRC.
The study's pass with GFNI saved 7 to 16% of the CPU, but no library that we know computes this code that way.

By `perf`, a writing daemon spends a third of its time on copies, a fifth on the kernel's clearing of pages, and a seventh on parity and both checksums.
