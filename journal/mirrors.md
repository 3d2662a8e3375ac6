# Preloaded reads from shared memory, and everyday tasks

**In force in part.** Mirrors serve only `pread` now. A `read` that gives bytes goes to the kernel, so its figures here no longer hold.

**The problem.** Every read crossed into the daemon, even a cached one: 63 to 85 µs for 4 KiB at random, against about 1 on tmpfs. The kernel's own cache cannot be made exact.
All times here are from one busy machine of 32 cores, with the servers' data on tmpfs, so syncs were free.

## The design

[The manual](../docs/design/mount.md#a-small-read-stays-in-the-process) has it. These were weighed, and not built:

| option | why not |
|---|---|
| Share each cached object | An object also has bytes that were cut off or overwritten before this user could open the file. |
| Seal the memory against writes | That seal forbids holes too, so any program could keep the daemon's memory for ever. |
| A second cache of file ranges | A file would take its memory twice, and lose its cached bytes at each commit. |
| Keep the offset in the library | `dup`, `fork` and programs without the library share it. |

Linux cannot move an offset only as far as the end of a file. So in 5c9c3d82 a `read` looked with one `lseek` and took with another, and gave back what lay past the end if somebody came between.
A `write` or `lseek` on the same open file in that moment went by the wrong offset. Now only `pread` uses a mirror. **The figures below are from before that change, and no longer hold for programs that call `read`.**
A margin before the end would not do, since another's `lseek` can jump there. Nor can a library know that an open file is unshared: `posix_spawn`, `SCM_RIGHTS` and `pidfd_getfd` all pass it by.

| µs for 4 KiB, means of three runs | tmpfs | preloaded |
|---|---|---|
| cached, at random, one caller | 1.0, 1.2, 1.3 | 1.4, 1.5, 1.3 |
| the same, 8 callers | 0.9, 1.4, 1.2 | 1.4, 1.4, 1.4 |

Seven preloaded readers of 1 GiB checked every page while the cache evicted. The daemon grew by 316 MiB with its mirrors, under a setting of 320.

## Each change by itself

| change | before | after |
|---|---|---|
| Mirrors: 50,000 cold reads; 20,000 random reads of the same | 6.6 s; 2.5 s | 0.97 s; 0.08 s |
| `unlinkat` by descriptor takes the socket: `rm -r` of 5,000 | 12.6 s | 8.2 s |
| A busy appender keeps a recalled lock for up to 10 ms: 20 ranks on two mounts log 4,000 lines | 6.7, 7.2 s | 3.2, 3.1 s |
| `fstat` and the last read stay in the process: ten starts of Python | 8.4 s | 7.7 s, which is within the noise |
| The table of descriptors grows at load: a threaded process's first create | 27 to 46 ms | 5 to 16 ms |

The first three compare a release build with a debug build that has the change. A file of up to 256 KiB is now fetched whole when its start is read; that was not timed by itself.

## Mistakes

- A mirror first took pieces only up to 1 MiB from a read. With six object servers they are larger, so they were copied and not moved. A file of 195 MiB then overflowed the cache, and the random reads took 4.6 s.
- Reads of up to 128 KiB were mirrored, from the sixth on. The limits are now 32 KiB and the sixteenth, because Fortran's restart took twice a plain mount's time. But that did not change the restart. About half of its loss was the first hidden descriptor, for which a process with threads waits for RCU.
- Widening a read to whole blocks hid strides from read-ahead, and `ncks` of one point took three times a plain mount's time. A test now finds the next slice fetched; `ncks` was not timed again.

## Beside MooseFS 3

Two rounds of a release build, with the three file systems at work at the same time. The daemon did not yet follow its caller onto a core. These are multiples of MooseFS's time.

| | plain | preloaded |
|---|---|---|
| cold small reads | 6.2, 12.5 | 0.94, 1.41 |
| random reads again | 21, 26 | 0.57, 0.78 |
| a mapping beside ten opens, about 0.1 s | 1.2, 1.6 | 1.5, 1.9 |
| starts of Python | 2.6, 3.2 | 1.18, 1.15 |
| `ls -l` | 3.2, 4.4 | 0.32, 0.25 |
| `rm -r` | 5.1, 3.6 | 2.7, 3.3 |
| the shared log | 0.63, 0.84 | 0.69, 1.53 |
| SQLite's commits with a write-ahead log | 2.0, 2.7 | 1.9, 3.3 |
| geometric mean of 52 tasks of a climate scientist's day | 1.24, 1.26 | 1.10, 1.11 |

The targets for that mean, 1.0 and 0.7, are missed. What is left is mostly durable changes in a row. SQLite pays a commit at each unlock. Putting that off until a recall would let an eviction drop writes that an unlock had acknowledged.

## An independent check

It reproduced three wrong answers, and each now has a cure and a test:

- The offset past the end, above, showed within a second. Its cure has a price: `dd bs=4k` of 32 cached MiB takes 0.18 to 0.21 s, and took 0.02 to 0.07 s (three turns, a debug daemon, a busy machine).
- One link serves the open directories of all bind mounts. It held a directory by its path alone, so an `openat` in a read-only bind mount truncated a file through the writable one.
- A descriptor that had lost its lock read 0 at the end of the file, in place of `EIO`, once the path had a new proof.

These found nothing, in one run each:

- A user other than root made 18.7 million checked `pread` calls of 48 MiB under a cache of 16 MiB, beside 141 writes on two mounts. Four appenders on those mounts logged 35,351 lines, each once and in order. Meanwhile two metadata servers and an object server were killed, and a metadata server and the readers' daemon were paused.
- That user's `unlinkat` and `openat` gave the kernel's answers for eleven forbidden or odd names.
- A fresh file's `fstat`, `sendfile` and last `read` were right after nine kinds of change on either mount.

Not tried: reads in signal handlers, `longjmp`, seccomp, io_uring, and a file that a FIFO replaces during its open.
