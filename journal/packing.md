# A checkpoint's bytes leave the metadata servers

**In force in part.** Files of over 8 KiB still leave the metadata servers. An object for each file gave way to [packs](packs.md) in a checkpoint.

**The problem.** A file of up to 64 KiB lived with its inode, so each byte crossed the metadata servers' links four times,
and there are ten times fewer of them than object servers. A larger one was three copies, or 2+2 at 256 KiB. From the customer's
measurements of c160246, a rank of 60 KiB cost the metadata servers 729 to 1,114 µs, and one of 68 KiB still 195 to 250, against 27 to 43
for an empty file. The aim, from 32 KiB on: at most 1.6 bytes on the wire for each one written, 100 µs, and 16 KiB of their disks.

The plan was to pack a node's 21 files into one coded object. **We did not build that** ([until later](packs.md)). Each file keeps an object of its own, and
only the way to the disk is shared. The wire and the disks meet the aim. The CPU, as we measure it, does not.

## Why no shared object (reasoned, and its costs emulated)

- **A degraded read shows other files.** Parity is computed across the fragments, so to read its own bytes around a dead server a
  client needs the same columns of the others, which hold other users' files. That takes a key for each file, or servers that decode.
- **Nobody can condemn it.** Its files lie on 21 shards, and today one shard's log is what rules out a later commit.
- **Space comes back only by rewriting** what is left, and by committing that to files which nobody has open.
- **One file's `close` waits for the others**, or else a timer ends the pack. A mount's creates come one at a time, so it would get little.

The first and the third go away if each file is striped over all the pack's fragments and starts on a page. But then each has parity of its own, and
it *is* an object for each file, less the index entries. So we asked what else a pack would share, and found that it is shared already.
Small objects keep to the same servers, a connection writes all the frames that have queued, and a server syncs all the puts that have. No request,
id, capability or verdict had to change, nor repair or `fsck`.

What a true pack could gain is bounded by a client that writes one file of 21 times the size. That is the row called *emulated*.

## What was built

| a commit's bytes | stored as |
|---|---|
| up to 8 KiB | inline |
| under 32 KiB | three copies |
| more | 6+2, and 8+2 from 1 MiB |

With under six object servers an object survives fewer losses than a shard's three replicas, so there the limit for inline bytes stays at 64 KiB.

**6+2, not 8+2.** A fragment takes whole pages, behind a label. Eighths of 32 and 64 KiB just overflow theirs: by arithmetic 80 and 120 KiB of disk,
against 64 and 96. And 4+2 would leave nothing of the 1.6 for headers and names.

**8 KiB** is about the most at which a full-scale checkpoint, 6,300 files a shard, fits the 64 MiB of log that is kept for a replica that is away.

## Both sides

`benchmarks/checkpoint-bytes.sh` at 0b7debe: 4 metadata and 12 object servers, and 1,600 clients of 21 ranks (800 at 256 KiB, 200 at 1,024), on one otherwise idle
machine of 32 cores and one disk. Another client read every byte back. One run each, and two of 6+2 at 64 KiB. Costs are for a rank, and the wire leaves out the 17 MB/s
of an idle cluster. The metadata CPU is that of `--cpu-of`, and in brackets with 15 s of deferred work and the sessions' opening. The analysis is of files of 1 KiB,
5,000 operations a second, from the same clients and cores. A commit cannot carry over 64 KiB, so the last two rows have no inline side.

| KiB | stored as | wire | metadata: µs | KiB written | object servers: µs | KiB | slowest create, s | close | read back | analysis p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | | | 63 (153) | 0.9 | | | 0.14 | 0.14 | 0.14 | 178 |
| 4 | **inline** | 4.14 | 147 (193) | 25 | | | 0.14 | 0.42 | 0.21 | 130 |
| | copies | 3.49 | 124 (174) | 1.1 | 100 | 24 | 0.17 | 0.62 | 0.70 | 466 |
| 16 | inline | 3.81 | 461 (501) | 100 | | | 0.14 | 0.99 | 0.28 | 127 |
| | **copies** | 3.12 | 133 (187) | 1.3 | 159 | 60 | 0.16 | 0.96 | 0.79 | 132 |
| 32 | **6+2** | 1.43 | 154 (215) | 1.2 | 310 | 64 | 0.20 | 1.30 | 3.81 | 321 |
| 64 | inline | 3.77 | 2,161 (2,007) | 384 | | | 0.25 | 5.72 | 1.13 | 131 |
| | **6+2** | 1.38 | 168 (225) | 1.3 | 374 | 97 | 0.22 | 1.81 | 4.07 | 260 |
| | again | 1.38 | 194 (238) | 1.4 | 417 | 97 | 0.31 | 2.12 | 4.90 | 1,048 |
| 256 | **6+2** | 1.34 | 263 (330) | 1.7 | 940 | 353 | 0.30 | 2.49 | 3.00 | 247 |
| 1,024 | **8+2** | 1.25 | 533 (551) | 1.8 | 1,764 | 1,320 | 0.42 | 2.54 | 2.35 | 361 |

The last two rows share the servers' fixed costs among fewer ranks. As 2+2, 256 KiB had put 2.02 on the wire.

**Reading pays.** A whole file of 64 KiB is six requests, and took about four times as long to read back as one inline. Here twelve servers share the
cores and one disk, where the real machine has 300; we did not profile it. A read of a file's header still asks one server. Analysis beside the
checkpoint was slower too, though its files are inline. Our guess is the cores that it shares with the writers' coding.

The emulated pack, at ec74261 with 400 clients, under a load average of 70:

| 64 KiB a rank | wire | object servers: µs | KiB |
|---|---|---|---|
| an object for each file | 1.42 | 523 | 96 |
| one for each node, emulated | 1.31 | 304 | 82 |

So a true pack would save a thirteenth of the wire, a seventh of the disks and two fifths of the object servers' CPU, and would read a small file from one or two servers.
At 16 KiB it would take 1.43 on the wire and 23 KiB of disk, against 3.15 and 60. It would spare the metadata servers verdicts, but no commit.

The steps on the way, on the idle machine with 1,600 clients, before credit and direct I/O came. One run each. The CPU includes 12 s of deferred work, less what
the next 4 s showed to be idling, which may take off too much.

| KiB | stored as | metadata µs | slowest create, s | close | read back | analysis p99, ms |
|---|---|---|---|---|---|---|
| 16 | inline | 670 | 0.33 | 1.32 | 0.40 | 161 |
| | 5+2 | 193 | 0.26 | 1.36 | 2.02 | 485 |
| 68 | copies, before | 482 | 1.55 | 6.31 | 1.07 | 1,229 |
| | 6+2 | 308 | 0.45 | 2.94 | 2.58 | 676 |
| | **6+2, commits linger** | 203 | 0.47 | 2.55 | 2.26 | 431 |

We first coded everything over a page (30ac2f2). At 16 KiB that read back five times slower than inline, and gave way to copies below 32 KiB (ec74261).

**4 KiB stays inline**, though it costs the metadata servers no less there. It closes sooner, and a reader gets it with the inode.

## Commits that trickle

Creates come all at once, and share entries of the log by the hundred. Commits come as the uploads end, and an entry costs three servers a message
and a sync however little it holds. Group commit gathers nothing when the log is idle between them, so something has to wait, and a lone `fsync` must not.

The writer knows which it is: a commit may **linger** for a sixteenth of the time that it has waited for its objects, up to 100 ms. One whose upload took under 160 ms
does not wait at all. That took a third off the CPU (308 to 203 µs above). Not built:

- *A fixed delay*, or one whenever another session has just committed: two programs that `fsync` in a loop would each pay it every time.
- *A delay in proportion to the files open for writing*, like PostgreSQL's `commit_siblings`: a job's 400,000 log files would keep it on for ever.

A file's first commit also looked five times, on each replica, for rows that a new file cannot have (c7f7ecc). We did not measure that apart.

## A sync that counted as 2 MiB

With no bytes inline, the metadata servers still seemed to write 53 to 96 KiB a rank. The log zeroes 2 MiB ahead of itself in one write, and on Linux 6.18 ext4
caches that as one folio. Every later sync dirtied, and was charged for, all of it. 300 synced writes of 1,000 bytes, twice each:

| zeroed in writes of | KiB charged for a sync | µs of CPU for a sync |
|---|---|---|
| 2 MiB | 2,048 | 198, 186 |
| 4 KiB | 5 | 72, 129 |

So it zeroes page by page (3916cde). The disk itself probably never got those bytes; we did not check.

## Checked

- The simulator's main job now has files of 33,000 bytes, and its commits linger in about two seeds of three. It has 3 to 6 object servers, so we
  also ran 24 seeds once with 9 to 12.
- Once, on real processes: a metadata server missed 8,400 files of 68 KiB, and caught up with no snapshot. All read back right with two of the 12 object servers killed.
  Nine in ten were deleted, the disks fell from 788 to 84 MiB, and `fsck` found no orphan.

## Left

- **100 µs is missed.** At 32 to 64 KiB a rank costs 154 to 194, or 215 to 238 with all that is deferred. An empty file cost us 63 where the customer saw 27 to 43.
- Nothing here ran on separate machines. With 32 relays a client's 21 commits go to different servers, and share fewer packets than with four.
- Eight index entries for each small file, eight verdicts, and a repair that reads six fragments for one.
- A `close` of 8 to 64 KiB now takes two syncs in a row, and waits if the object servers are away.
