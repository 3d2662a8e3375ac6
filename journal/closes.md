# What a close costs a metadata server

**In force.** But work that is put off now [falls due by size](put-off-work.md), and not by the clock, and small files' bytes [stay in the log](values.md).

**Problem.** At full scale the slowest close was over 3 s in a fifth of the rounds, and the tail was
whichever server its host starved of CPU. So we counted what a server does *between the barrier and the
last close*, and asked of each part whether it had to be done then.

The load for the profiles: 4 servers pinned to 4 cores each, disks on tmpfs, each with its full-scale share
(600 clients, 12,600 files of 4 KiB, 3 cleaners). Figures are µs of all servers' CPU for one file, create
included, by `perf` on a Xeon virtual machine with a load average of 15 to 60. One run each, so a tenth
means nothing; rounds that met a spike of other load are left out.

| | first round | of it, page faults | later rounds | of it, page faults |
|---|---|---|---|---|
| before (9459b65) | 263 | 143 | 145 to 216 | 13 to 35 |
| no fresh memory, no background work | 92, 95 | 1 | 128 to 148 | 0 to 2 |
| and followers apply afterwards | 75, 78 | 0 to 4 | 87 to 117 | 0 to 5 |

The limits below have [since been raised](one-disk.md).

## Fresh memory, not copies

We expected copying to lead: by our reading the 4 KiB were copied 30 times, from the relay's socket to
three overlays. But all copies together were about 25 µs, and the first touch of **one** page cost 10 or
more. (These machines hand free pages back to their host, which presumably must fault them in again.)

- **A listing held the checkpoint's data for a minute.** Its pin shared the overlay's layers, files and all,
  so each round needed new memory. Bulk now has layers of its own, which a listing's snapshot leaves out.
- **The first checkpoint touched 400 MiB.** A server now touches 640 KiB for each client as it connects, up
  to 384 MiB, and stops if the burst comes first (`native::headroom`). A server with few clients stays small.
- That worked in one run and not in the next: 4 µs of faults, then 61. mimalloc gives each thread a 4 MiB
  page for each size of buffer from 64 to 512 KiB, and ours come in all sizes. Built without those pages,
  a server's peak over three rounds fell from 940 to 760 MiB, and the faults to 1 µs.
- Large Raft entries now follow their message uncopied (`Parcel`): four copies fewer, which had been 6 µs.

## Work that nobody waits for

`native::burst` tells from the log's rate whether the *server* is in a burst.

- **Saving** used to go by each group's own clock, which steady deleting could put anywhere in a round. It
  now waits for the server's burst, for up to 6 s.
- **Blob collection** copied the oldest quarter of all small files in every compaction, though none was
  dead. It is now on only while a quarter of the blobs' bytes are.
- **Followers** sync and acknowledge at once, but apply when the burst is over (`consensus::yielding`).
  They stop waiting after 3 s, at 36 MiB, at a change of membership, and when their leader has been silent
  for 300 ms. An election comes 700 ms after that at the earliest, so a failover finds them ready.

To starve a server we gave one of five 2 cores, and stopped it for half the time, in spells of up to 30 ms.
An idle EPYC machine, tmpfs, three runs of each in turn; medians and ranges of the nine rounds with cleaners:

| | slowest create, s | slowest close | read back |
|---|---|---|---|
| before | 0.67 (0.56 to 0.91) | 1.74 (1.63 to 2.22) | 0.46 (0.28 to 0.57) |
| memory, saving and blobs (85f776f) | 0.62 (0.49 to 0.76) | 1.69 (1.37 to 1.84) | 0.73 (0.59 to 1.00) |
| and a shard's window of 4 MiB, not 1 | 0.65 (0.43 to 0.80) | 1.44 (1.23 to 1.50) | 0.73 (0.57 to 0.94) |
| or followers that wait | 0.48 (0.35 to 0.65) | 1.18 (1.03 to 1.47) | 0.87 (0.60 to 1.23) |
| **both** (674c1a7) | 0.51 (0.40 to 0.71) | **1.11** (0.92 to 1.29) | 0.88 (0.59 to 1.29) |

The second row shows how little the first section gave on that machine, where a fresh page is usually cheap.
On separate machines, with a server starved by busy loops instead, the window's size made no difference.

The limits of 3 s, 36 MiB and 384 MiB were [later raised](one-disk.md).

## What it costs

**The work is put off, not saved**, and whatever comes next pays: above, the reading back. A run of
creates that is shorter than 3 s no longer shows the rate that could be kept up. On the idle machine,
with 8 servers and none starved, three runs in turn (9a8147e has other changes too):

| | 9459b65 | 9a8147e |
|---|---|---|
| 19,200 clients, 4 KiB, cleaners: slowest create of nine rounds, s, median | 1.22 | 1.03 |
| slowest close: median, worst | 4.04, 6.34 | 3.44, 3.81 |
| read back | 1.81 | 1.84 |
| one server's peak memory, GiB | 1.6 to 1.8 | 1.6 to 1.7 |
| from a start after `kill -9` to health, s | 4.5 to 4.8 | 4.6 to 5.1 |
| creates a second, by two lone clients | 2,490 to 2,880 | 2,650 to 2,820 |
| 400,000 empty files: slowest create, s, median | 0.83 | 0.73 |
| CPU for each, µs, median | 35 | 42, now with the saving |
| uncached stats a second, right after creates | 555,000 to 682,000 | 443,000 to 547,000 |

A burst ends after a lull of 0.5 s. With 1 s, which is not shipped, those stats escape the followers' work:
649,000 to 684,000 a second against 515,000 to 633,000, in four runs each on c6581ac. The work only moves on:
mkdirs, the last phase, fell from 199,000 or more to 183,000 or less. Closes were not measured with it.

## What gained nothing, or was left

- **Link-time optimisation** (thin): slowest close 0.50 to 0.56 s against 0.50 to 0.62, and the same CPU.
- **No compression in RocksDB's first two levels:** 73 µs of background work against 72.
- A first comparison of the four variants showed nothing, since cargo had reused the old binary for all of
  them. It did show the noise: the same starved server's later closes took 1.8 to 2.8 s, with more cleaners.
- Not built: sharing the log's buffer with the overlay (3 µs at most), and log files made ready
  beforehand (the log's thread takes about 10 µs more in the first two rounds).
- **Still there:** about 70 µs a file of saving, flushing and compacting after each burst. On a starved server
  with a short pause, that runs into the next checkpoint.
