# The latency of a lone change

**In force in part.** The quicker way of a change stands, and [a later page](lone-changes.md) adds to it. A mount's creates now [go side by side](creates-side-by-side.md), so nothing is looked up ahead for them, and the preload library [makes no file](socket-makes-nothing.md).

**Problem.** A checkpoint shares every wake-up and sync among hundreds of creates. mdtest does not: a
mount has one change in flight in a directory, so its rate is a latency, 1.7 ms. That left us behind
MooseFS. And on separate machines a mount's 21 ranks took 42 round trips in series, and missed the 2 s.

## Where the time goes

One create by a lone process through a mount, from the scheduler's trace on a busy Xeon virtual
machine (with two of the variants below switched on, and the tracing's own cost):

| µs | what |
|---|---|
| 165 | three lookups of the directories above, answered from the cache |
| 265 | the lookup of the name: six threads wake in turn, for 50 µs of work at the shard |
| 390 | the create reaches the three logs |
| 320 | they sync, on one disk |
| 265 | a follower's answer, the commit, and the reply |
| 60 | `FLUSH` |

With 8 mounts at work a create was 42 context switches and 1.2 ms of CPU, over 40% of it in switching
and waking. The rest of the profile is flat: servers spend 35 µs on a create in a burst, and 350 with
32 in flight. With their disks on tmpfs, rates of empty creates rose by only a quarter.
So there was no one thing to remove.

## What was tried

Thousands a second, from 32 processes on 8 mounts making mdtest's calls, with 3 metadata servers, all on
16 cores of an otherwise idle EPYC virtual machine. Medians of 5 interleaved rounds; rows 2 to 9 are one
run of a throwaway build with switches, and rows 1 and 10 another. Differences under 8% mean little.

| | mount: create | read | create 3,901 bytes | preloaded: create | read | remove |
|---|---|---|---|---|---|---|
| 1. before | 3.6 | 12.7 | 3.2 | 12.3 | 18.8 | 13.8 |
| 2. look-ahead, and no recall at an open | 4.3 | 14.3 | 3.2 | 11.0 | 21.7 | 11.4 |
| 3. and replicas write small messages themselves | 4.6 | 14.8 | 3.3 | 11.4 | 24.8 | 11.6 |
| 4. and one runtime thread in the daemon | 4.5 | 16.1 | 3.4 | 11.5 | 24.6 | 12.9 |
| 5. and one thread reading the kernel | 4.6 | 18.0 | 3.4 | 11.9 | 28.1 | 13.0 |
| 6. and log space written beforehand | 4.5 | 18.0 | 4.4 | 12.7 | 27.4 | 12.5 |
| 7. and two network threads, not four | 5.1 | 16.6 | 4.6 | 12.8 | 26.5 | 14.2 |
| 8. and the daemon's threads write themselves too | 5.2 | 18.2 | 4.6 | 13.1 | 25.4 | 14.1 |
| 9. row 6, with replicas as tasks of the network threads | 5.1 | 18.9 | 4.7 | 14.0 | 27.5 | 14.6 |
| **10. shipped: 2, 3, 4 and 6** | 4.8 | 17.3 | 4.6 | 13.5 | 29.6 | 14.9 |

The second run had row 2 as well: 4.6, 16.9, 3.6; 12.7, 26.1, 13.4. A burst is no slower: in six
rounds each of `benchmarks/one-machine.sh`, the slowest create took 0.83 to 0.98 s before, and 0.80 to
0.99 s after. The runs against the peers are in [preload.md](preload.md).

**Look ahead for the threads that queue** (`fuse/src/prefetch.rs`). Linux 7.3 still has no atomic open for
FUSE, and no creates side by side in one directory. But with timeouts of zero we see each thread walk
into the directory, and `/proc` has the path that it is blocked on. So while one create waits, all the
others' names are looked up in one burst: 22 round trips in series for 21 ranks, not 42 (counted, not timed
on separate machines). It takes a daemon that may read the process, and misses a thread that names its file relative to the directory,
or in the mount's root, since that one walks nowhere.

- Not built: answering "absent" unasked when `/proc` shows `O_CREAT`, and letting the create decide.
  A lookup does not say that it is of the last component. A symlink outside the mount can lead through
  the same name, and the kernel drops `O_CREAT` on a read-only bind mount; each would be a wrong
  answer. A wrong look-ahead only fills the cache.

**An open to read and write recalls nothing, if the file is only being read.** The wrong guess was that
mdtest's read phase is slow for the five messages to the daemon. It opens with `O_RDWR`, as Fortran
does by default, and each open called back two other clients' locks. Now the first write does, at the
price of one more request. If anybody is writing already, the open takes the lock as before, so ranks
that share a file pay nothing.

**Write the log's space beforehand** (`replica/src/native/files.rs`). An earlier test found no gain,
201 µs against 209. That is nearly true of small entries, of which only one in ten enters a new block.
With three writers on ext4, the mean sync of 400 bytes took 255 µs into allocated space and 210 into
written space, but of 4,200 bytes, 380 against 220. raft-engine can fill all its files at the start,
which is 256 MiB for each server. We write 2 MiB at a time, and not in a burst.

**Replicas write small messages themselves.** This was built once, and removed as noise (`cb8caeb`). It
gave 5 to 16% on plain creates in each of four comparisons on the idle machine, so it is back.

**One thread for names.** A tokio worker that finds work wakes another, in case there is more. A mount's
session now has a runtime of one thread, and objects are encoded and moved by a pool. Bandwidth through
a mount was too noisy here to show a change: 540 MiB/s written, against 520 and 850 for the old code.

## What lost

- **Replicas as tasks** (row 9) is the fastest. But a cold read or a snapshot would then hold up the
  network, and with it every other group's heartbeats.
- **Fewer network threads** (row 7) was not tried against a burst, which is the main job.
- **Row 8** gains no more than noise over row 7, and a client's burst would leave in many packets.
- **One reading thread until it is busy** (`2b3924f`, removed in `035d137`). mdtest's preloaded creates:
  15.8, 14.9 and 13.8 thousand, against 14.7, 16.7 and 16.0 without.
- Not built: `FOPEN_NOFLUSH` for readers, since `FLUSH` is how a `close` ends a process's locks; and
  fetching a preloaded file with `O_TMPFILE`, one message for two, since it would have no name in `/proc`.
