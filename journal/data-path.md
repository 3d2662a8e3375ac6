# How a client writes and reads file data

**In force in part.** Objects, the buffer and compaction stand. Read-ahead gave way to [the cache of objects](object-cache.md), and [write locks](write-locks.md) now order writes that overlap.

**Problem.** Users must get most of the disks' rate without choosing a layout, an evicted client's
writes must vanish whole, and ranks that interleave 47,008-byte records in one file must not wait
for each other. `docs/design/data.md` has the result; `slow-servers.md` has the part that took most tries.

## Decisions

**An object is a pack of whatever a client has dirtied, not a stripe of the file.** With objects at
fixed offsets, an unaligned record means locking, reading and re-encoding a stripe that other ranks
write too. A pack needs none of that: interleaved writers make full 8 MiB objects and one commit
each, and read nothing (`interleaved_writers_of_one_file_each_make_full_objects_and_one_commit`).
The price is an extent for each record, about 35 bytes, and compaction. Not built the other way.

**The buffer is a log and two range maps.** A range's value is the *difference* between its place in
the log and in the file, which is the same all along it. So the `rangemap` crate cuts and merges
ranges with no code of ours, a million one-byte writes are one range, and a sequential file is
handed to the erasure coder without another copy.

**Fragments are consecutive pieces, not interleaved.** A 4 KiB read fetches one 16 KiB block from one
server. Which position holds which fragment rotates with the object's id. Without that a group's
last positions would hold only parity and serve no reads; we saw it on paper, and did not measure it.

**Read-ahead fetches whole objects.** The first plan was 1 MiB chunks. With a server dead, the chunk
that it held would cost eight more reads of fragments that the stream was fetching anyway: 15 in
place of 8. Any eight fragments give a whole object, and a test holds the extra bytes under 4%.

**A commit stops the file's other writes.** Letting them go on needs a second, frozen layer under
every read, and an answer to where a half-committed append is. One buffer is much less code, and
the cost is one drained pipeline for each `fsync`, which the figures below include.

**The writer that scatters a segment compacts it, before its `fsync` returns.** In the background,
compaction would lose its version check to busy appenders for ever. In the foreground they all end
up compacting, the commits stop, and one wins: four racing appenders never pass 1,100 extents. The
threshold, 1,024 extents in 32 MiB, is above the 714 that 47,008-byte records make. Eight
clients that interleave 4 KiB records do pass it, and at first each compacted what the last had left:
5.4 times the file was written. Compacting only when that leaves a fifth of the extents makes it 2.6.

**A failed write loses the whole batch, and says so until the file is closed.** Keeping the bytes to
try again would hold memory without bound on a full cluster, and committing the rest would show
half of what the program meant.

## Against throttled disks, on separate machines

Twelve object servers of 2 cores, each disk capped at 20 MiB/s; 8 client machines with 16 clients
and 64 ranks; the default layout, so 8+2; commit 5ccf0bf. `dd` with `O_DIRECT` on all twelve at once
measured 20.3 MiB/s a disk for writes and 20.1 for reads. One run each, on virtual machines whose
speed varies. Servers' caches were dropped before each read, and every byte was checked.

    shoal bench bandwidth --config C --clients 16 --ranks 64 --bytes 232MiB --write-only --part I/8 --barrier H:P
    shoal bench bandwidth --config C --clients 16 --ranks 64 --bytes 232MiB --read DIRECTORY --part I/8 --barrier H:P

| | MiB/s | over | of the live disks' raw rate | goal |
|---|---|---|---|---|
| write, to the last durable close | 188.9 | 78.6 s | **77.7%** (8+2 allows 80%) | 68% |
| cold read | 221.1 | 67.1 s | **91.8%** | 85% |
| cold read, one server just killed | 204.7 | 72.5 s | 92.7% | |
| write, one server dead and being rebuilt | 169.2 | 69.6 s | 75.9% | |
| write, one disk slowed to 2 MiB/s | 149.7 | 68.4 s | 66.6% | |

The twelve disks ended within 0.7% of each other. The disks read 8% more than the ranks did. Our
guess, not checked, is reads around queues that happened to be long, and scrub.

## IOR against other file systems, on one machine

32 ranks on 8 FUSE mounts, all servers on one virtual disk. Writes include `fsync`, and reads come
from another mount. The systems took turns, six rounds in 45 minutes (a32f144, then f8e90f9); the
last round was cut short. **Other jobs kept the load average at 50 to 150 on 32 cores, and shared
the disk**, so the ranges are wide. MiB/s, as median (least to most).

    ior -F -w -r -e -C -t 1m -b 32m
    ior -w -r -e -C -t 47008 -b 47008 -s 400

| System | Redundancy | Runs | Write, file per process | Write, shared file | Reads |
|---|---|---|---|---|---|
| Shoal, 6 object servers | 3+2: survives 2 losses | 5 | **641** (569 to 1,072) | **439** (237 to 777) | 5,233; 1,277 |
| Shoal, 12 | 8+2: 2 losses | 5 | 910 (319 to 1,380) | 420 (177 to 688) | 4,357; 947 |
| Shoal, 3 | 2+1: 1 loss | 6 | 550 (370 to 821) | 335 (165 to 451) | 3,737; 1,086 |
| CephFS 16 | 3 copies: 2 losses | 6 | 386 (355 to 482) | 22 (9 to 38) | 989; 264 |
| GlusterFS 10 | 3 copies: 2 losses | 6 | 440 (367 to 499) | 68 (41 to 83) | 2,072; 837 |
| MooseFS 3 | 2 copies: 1 loss | 5 | 321 (279 to 352) | 203 (164 to 209) | 3,180; 476 |

Shoal's medians are ahead in both kinds of write. With six servers it was ahead of all three in every
round. With three it lost file-per-process in two rounds, and with twelve it lost both kinds in one.
Reads came from the servers' page caches, and say nothing of disks.

Shoal's figures vary more than the others'. Our guess is that each sync of a growing file waits for
the ext4 journal that the other jobs were using too. We also guessed that three servers were held
back by syncing every 4 MiB; with 32 MiB they made 426 to 437, no better, so that stays.

## Bugs and wrong guesses

- **Unflushed appends were shown to their own client at a guessed offset.** When another client's
  append committed first, a reader met ours twice. The linearizability check found it; the model
  test could not, having one writer. A read now commits appends first.
- **A write gave up after 55 s**, inside the 60 s that a failover may take, and took the batch with it.
  The simulator found it (seed 836, a 75 s outage). Writes now wait 120 s.
- **An evicted client went on trying** to store objects that it could never commit, and its `write`
  stalled for over a minute (simulator, seed 13636). It now fails at once.
- **A full cluster of 40 servers gave `EIO` after two minutes, not `ENOSPC`.** A refusal was remembered
  for 0.5 s and each attempt learned of one, so the writer never knew of enough at once. The test had
  six servers, where it just works out. Found by reading; now tested with 40.
- **With 4 MiB stripes, three servers and one down, nothing could be written**: the object did not fit
  in a single copy. Objects are now never larger than the narrowest code can carry.
- **Space did not come back after a partial overwrite.** An object lived while one byte of it did, and
  we had counted on compaction, which only small extents set off. The shard now reports objects that
  are under a quarter in use. Truncation does not, so it can leave one such object for each writer.
- We expected random first groups to fill 300 servers evenly, and a test with tiny stripes agreed.
  Real processes gave 1.52 times the mean. See `repair.md`.
- **The test of full disks took for granted that no server is ever slow.** It wanted 12 files of 8 MiB on three disks of 64, and
  at a load average of 350 got 8. A client that goes around one of three servers writes two copies on the others, which
  then fill alone: with the third paused for six files, 7 fitted. The count now holds up to the first write that took 0.6 s. In any
  case two disks must be within a file of full, and hold no more than the files' codes take. That caught three planted bugs:
  copies for no reason, each object written twice, and refusing at 52 MiB, which left room for 12 and so fitted the old count.
