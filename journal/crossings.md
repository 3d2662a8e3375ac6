# Cheaper crossings between the kernel and the daemon

**In force in part.** The readers that follow a lone caller stand, but [follow an unbound one in another way](lone-callers.md). The changes under "Fewer wake-ups" were [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went).

## The problem

The kernel caches nothing for a mount, so a `stat` five names deep is 11 requests, and an `open` with its `close` is 14. Each took 70 to 120 µs. A FUSE server that does nothing takes 10 µs if it runs on its caller's core.
The studies of release 0.3 traced the difference to waking halted cores, and then to reading `/proc`.

## Each change by itself

Medians in µs of `benchmarks/single-calls.c` for one bound caller, with the servers' disks on tmpfs. Each row adds to the one above. There was one run for each row, on 32 cores at a load of about 30, so the last two columns are mostly noise.
Commit c09ff5c5 has a switch for each change.

| | read | write | `stat` | `open`, `close` | create | unlink |
|---|---|---|---|---|---|---|
| Before (ce697046) | 69 | 106 | 1,321 | 1,595 | 6,677 | 7,999 |
| A thread's files in `/proc` stay open | 58 | 59 | 897 | 1,188 | 7,881 | 3,167 |
| A reader follows a lone caller to its core | 17 | 21 | 227 | 309 | 1,316 | 1,046 |
| A cached `stat` answers checks too | 12 | 17 | 180 | 243 | 1,901 | 1,079 |
| Hot directories' attributes are fetched | 12 | 15 | 154 | 211 | 1,291 | 873 |
| *All, but the reader is no batch thread* | 14 | 17 | 179 | 235 | 1,390 | 995 |
| *All, and the client's thread follows too* | 13 | 16 | 174 | 217 | 1,154 | |

The second and the fourth row cannot bear on a read, so that column shows the noise: up to a third.
A read of `/proc/TID/syscall` takes 6.3 µs with its `open` and 2.0 without, and one of a short stack 10.4 and 5.3.

| the daemon's system calls on `/proc`, counted in the code | before | after |
|---|---|---|
| read | 0 | 0 |
| write | 3 | 1 |
| `stat` or `open`, five names deep | 18, for six stacks | 5, and no stack |

**Eight readers, where there were four.** With 21 callers a read fell from 114 to 67 µs, a write from 154 to 81, and a `stat` from 1,602 to 890. One run each.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Whose loop reads requests? | fuser's. A reader that is not wanted waits at the end of its handler. | A loop of our own, which would need its own parser. |
| When is a caller's core looked up? | After the reply. | Before it, as in the study. `execve` closes files under the lock that `/proc/TID/stat` takes, so the daemon would wait for its own answer. |
| May the system call's number tell a check from a `stat`? | No. It spares the stack only where the whole answer is cached. | The study answers an `open` with the owner and mode alone. But an overlay makes a true `stat` in the midst of an `open`, and would copy up a directory without its times. |
| Whose walks make a directory hot? | One thread's, within a second. | The node's. The ranks of a checkpoint would then take a lock on every node that the next create must recall. |
| Does the twins' thread follow too? | Only a bound caller. | Any caller. An unbound one's `open` and `close` then took 510 to 770 µs beside a `stat` of 220, presumably as it was woken on another core. |
| Does the client's thread follow? | No. | Its gain was within the noise, and recalls and preloaded programs would share the caller's core. |

## Against the targets

Medians of three turns in µs, by the studies' timer, at 0c25f6fb. **The machine's load was about 85 on 32 cores.** Without idle cores the scheduler wakes any daemon on its caller's core, which is why release 0.3 is quick here.
No idle machine has been timed.

| | do-nothing server | release 0.3 | now | ratio | target |
|---|---|---|---|---|---|
| One bound caller: cached read | 12 | 984 | 16 | 1.3 | 1.5 |
| write; with `O_RDWR` | 11; 11 | 23; 134 | 19; 19 | 1.7 | 2.5 |
| `stat` | 91 | 266 | 210 | **2.3** | 1.5 |
| `open` and `close` | 117 | 317 | 263 | **2.2** | 1.5 |
| 21 callers: cached read | 63 | 805 | 130 | **2.1** | 2 |
| write | 63 | 325 | 202 | **3.2** | 3 |
| `stat` | 741 | 2,942 | 2,368 | **3.2** | 2 |
| `open` and `close` | 897 | 2,968 | 2,845 | **3.2** | 2 |
| Serial create, against 0.3 | | 3,378 | 2,079 | **0.62** | 0.5 |
| Serial unlink, against 0.3 | | 2,902 | 2,097 | **0.72** | 0.5 |

In one of the three turns, the create and the unlink were slower than 0.3's.
Three more turns, at a load of about 60, gave these ratios, in the table's order: 1.4, 1.8, **1.7**, **1.8**; 1.7, 2.0, **2.2**, 2.0; 0.34, 0.43.
In one run of `everyday` at a load of 60 to 120, ten starts of Python took 9.1 s against MooseFS's 9.2, and `ls -l` 1.8 s against 2.4.

**A checkpoint of 21 real ranks is no quicker.** In nine turns on that machine it took 0.74 to 1.52 times as long as release 0.3, and 1.13 by the median.
Its ranks take turns, so none is followed. A trace shows about 2 ms for each create under the kernel's lock of the directory: 1.1 ms on the servers, and the rest in four crossings and two wake-ups of the client's thread.

An idle mount used 0.4 ms of CPU a second before these changes, which add no timer to an idle mount.

## An independent check

On real mounts, at a load of about 95 on 32 cores. Each row is one run.

| tried | seen |
|---|---|
| A second caller's slowest `stat` of about 120, beside a caller that spins for 100 ms after each burst | 6 to 11 ms, and 6 ms with no bursts. 58 ms if the first is unbound and spins as `SCHED_FIFO` |
| `taskset -a` on the daemon during a visit | Every thread ends on the new cores |
| 216 times, another mount takes a user's right away by `chmod` or `chown`: for a step, `..`, `opendir`, a file, a FIFO and `access` | Each next call is refused |
| 68 rounds of appends, `mkdir` and moves by another mount in a hot directory | No stale size, count of links or `..` |
| 600 short processes | 255 files of `/proc` stay open |

**A reader could wait for itself.** By reading, where a kernel's `execve` flushes under the lock of `/proc/TID/stat`, a mount's only reader could wait there for a flush that it alone can answer.
Such a mount now follows nobody, and no visit begins while a reader still looks. Neither Linux 7.3 nor Debian's 6.1.0-61 holds that lock during the flush, so the hang was never seen.

**Left open, by reading.** A real-time thread that takes the visited core just as the reader holds the visit's mutex stops the mount until it yields.
Not tried: cgroup cpusets, a forced reuse of a thread id, a daemon at its limit of descriptors, and failing servers.

**Two tests of `like_mount::programs` failed now and then.** One cause was [a late release](real-programs.md). The other was other tests' children, whose `exec` flushed the descriptors that they had inherited.
Beside six threads that only start programs, both tests failed with extra commits. With descriptors of their own, both pass there.

## Fewer wake-ups

By `perf`, a rank five names deep makes 29 requests, where it made 27 in release 0.3. The two more are the twin's open and release, and that open is a fourth crossing under the directory's lock.
That is our guess at why 21 ranks are slower. It was not isolated.

| change | counted | before | after |
|---|---|---|---|
| A reader sends a lone message itself, and a request joins the runtime only once it is woken (ca2d15db) | Readers' wake-ups of the client's thread, for each file of `tar x` | 4.8 | under 0.3 |
| A write's call is looked at in place, unless that takes the caller's memory (34dfdba1) | Readers' wake-ups of the pool, for each write of `cp` within a mount; of `dd bs=1M` | 2.0; 1.9 | 0.03; 0.4 |
| A reply has landed if its thread has ended (114ee013) | The daemon's own requests, at the first lookup of a file that `tar` made | 4 | 0 |

Replies to `opendir`, `readdir` and unknown extended attributes now keep an unbound caller on its core too. That was not timed.

Medians in ms, in release builds with disks on tmpfs. **The load was about 240 on 32 cores,** so most of each time is a wait for a core. The serial calls had seven turns, the bound ranks three, and the free ones four.

| | create | create, write, close | unlink | 21 bound ranks | 21 free ranks |
|---|---|---|---|---|---|
| Release 0.3 | 3.3 | 5.4 | 3.2 | 127 | 60 |
| Before these changes | 2.1 | 4.4 | 2.7 | 142 | 70 |
| **After** | 1.9 | 3.6 | 2.4 | 138 | 78 |
| *After, and a reader spins for 150 µs before it sleeps* | 2.3 | 4.1 | 2.7 | 152 | 84 |

So the serial calls take 0.56, 0.66 and 0.75 of release 0.3's time, and **miss the half. The 21 ranks are still slower than in 0.3,** and the free ones were no quicker after than before in any turn.
Five more turns of free ranks, in random order, could not tell the switches of ae887023 apart: 90 ms for release 0.3, 106 with all off, 89 with only the sending reader, 98 with only the late joining, 110 with all on, and 102 with four readers. Single turns took 72 to 119.
The spinning reader was removed. It may yet pay on an idle node.

The kernel makes a directory's creates one at a time, so 21 ranks wait for 21 synced round trips and 84 crossings in a row. Only [the preload library](preload.md) passes that by.

## Not done

- A commit does not carry the change of attributes that follows it in `tar` and `cp -a`.
- FUSE over io_uring.
- `fuse` and `vfs` did not shrink. They grew by 510 lines, of which 407 are the new mechanisms' own files.

## An independent check of the fewer wake-ups

Reading found no stale answer and no hole between users. Two users wrote a private file of 3 to 12 MiB 114 times and read it back on another mount, while metadata servers were killed, paused or lost packets. In half of that, one of the two mounts was of release 0.3.
Every byte read was right, and neither user could open the other's file. Six mounts with 16 busy programs each ended within 0.2 s of `SIGTERM`. Speed and memory were not measured again.
