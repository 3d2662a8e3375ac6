# A checkpoint's bytes leave the metadata servers

**The problem.** A file of up to 64 KiB lived with its inode, so each byte crossed the metadata servers' links four times,
and there are ten times fewer of them than object servers. A larger one was three copies, or 2+2 at 256 KiB. From the customer's
measurements of c160246, a rank of 60 KiB cost the metadata servers 729 to 1,114 µs, and one of 68 KiB still 195 to 250, against 27 to 43
for an empty file. The aim, from 32 KiB on: at most 1.6 bytes on the wire for each one written, 100 µs, and 16 KiB of their disks.

The plan was to pack a node's 21 files into one coded object. **We did not build that.** Each file keeps an object of its own, and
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

What a true pack could gain is bounded by a client that writes one file of 21 times the size. Those are the rows called *emulated*.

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

`benchmarks/checkpoint-bytes.sh` at ec74261: 4 metadata and 12 object servers on one machine, 21 ranks a client, every byte read back by another client.
One run each, of 600 clients, or 200 to 400 at 64 KiB, 120 at 256 and 40 at 1,024. **The load average was about 70 on 32 cores**, so trust the bytes, take the CPU
as a ratio, and ignore small differences of time. Costs are for a rank. The CPU is that of `--cpu-of`, and in brackets with 15 s of deferred work and the sessions' opening.

| KiB | stored as | wire | metadata: µs | KiB written | object servers: µs | KiB | close, s | read back, s |
|---|---|---|---|---|---|---|---|---|
| 0 | | | 87 (186) | 1.0 | | | 0.18 | 0.19 |
| 4 | **inline** | 4.4 | 151 (203) | 25.5 | | | 0.54 | 0.37 |
| | copies | 3.8 | 141 (160) | 1.5 | 102 | 24 | 0.73 | 0.54 |
| 16 | inline | 3.8 | 446 (572) | 93.5 | | | 0.99 | 0.34 |
| | **copies** | 3.15 | 132 (185) | 1.9 | 145 | 60 | 1.27 | 0.51 |
| | pack, emulated | 1.43 | | | 163 | 23 | 1.23 | |
| 32 | **6+2** | **1.49** | 168 (223) | 2.1 | 261 | 64 | 2.34 | 2.68 |
| 64 | inline | 3.85 | 1,000 (1,741) | 388 | | | | |
| | **6+2** | **1.42** | 178 (228) | 1.5 | 523 | 96 | | |
| | pack, emulated | 1.31 | | | 304 | 82 | | |
| 256 | 2+2, before | 2.02 | | | 1,210 | 528 | | |
| | **6+2** | **1.36** | 440 (379) | 2.3 | 1,221 | 352 | | |
| 1,024 | **8+2**, as before | **1.35** | 1,007 (776) | 3.8 | 3,600 | 1,415 | | |

So at 64 KiB a true pack would save a thirteenth of the wire, a seventh of the disks and two fifths of the object servers' CPU. It would save the
metadata servers no commit, and judging each fragment is all that it could spare them. The last two rows share the servers' fixed costs among few ranks.
A commit cannot carry over 64 KiB, so they have no inline side.

Times need a quiet machine. On 32 idle cores, with 1,600 clients, one run each, before credit and direct I/O came. The analysis is of files of 1 KiB, 5,000 operations a second,
from the same clients and cores. The CPU includes 12 s of deferred work, less what the next 4 s showed to be idling, which may take off too much.

| KiB | stored as | metadata µs | slowest create, s | slowest close, s | read back, s | analysis p99, ms |
|---|---|---|---|---|---|---|
| 0 | | 89 | 0.28 | 0.28 | 0.19 | 150 |
| 4 | **inline** | 293 | 0.35 | 0.63 | 0.31 | 199 |
| 16 | inline | 670 | 0.33 | 1.32 | 0.40 | 161 |
| | 5+2 | 193 | 0.26 | 1.36 | 2.02 | 485 |
| 68 | copies, before | 482 | 1.55 | 6.31 | 1.07 | 1,229 |
| | 6+2 | 308 | 0.45 | 2.94 | 2.58 | 676 |
| | **6+2, commits linger** | 203 | 0.47 | 2.55 | 2.26 | 431 |

**Reading pays.** A whole file is six requests, and took twice as long to read back. At 16 KiB it took five times as long as inline, so coding
from one page on (30ac2f2) gave way to copies below 32 KiB (ec74261). A read of a file's header still asks one server.

**4 KiB stays inline**, though it costs the metadata servers no less there. The client sends it once and not three times, and a reader gets it with the inode.

## Commits that trickle

Creates come all at once, and share entries of the log by the hundred. Commits come as the uploads end, and an entry costs three servers a message
and a sync however little it holds. Group commit gathers nothing when the log is idle between them, so something has to wait, and a lone `fsync` must not.

The writer knows which it is: a commit may **linger** for a sixteenth of the time that it has waited for its objects, up to 100 ms. One whose upload took under 160 ms
does not wait at all. That took a third off the CPU (the last two rows). Not built:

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

- **100 µs is not shown.** A rank costs about twice what an empty file does, and an empty file cost us 87 where the customer saw 27 to 43.
- Nothing here ran on separate machines. With 32 relays a client's 21 commits go to different servers, and share fewer packets than with four.
- Eight index entries for each small file, eight verdicts, and a repair that reads six fragments for one.
- A `close` of 8 to 64 KiB now takes two syncs in a row, and waits if the object servers are away.
