# One state machine for each open file

**In force.** The modules for mounts of release 0.3 went with [level 6](level-6.md).

## The problem

The review of release 0.3 found that `OpenInode` kept a dozen fields and flags under six locks, with five guards that undid them when a call was cancelled. It knew the session's state, which knew the table of open files, which knew it: eight files of the client formed one import circle. Two arguments of a write travelled unseen, as task-locals. A timer looked at every open file each second, also on a node that only ran a program from the mount.

## What was built

| layer | has | knows |
|---|---|---|
| `connection` | One session's requests and its cache | No file |
| `file/state` | The write lock, writers, commits and long writes under way, the quota allowance | Nothing that waits, sends or reads a clock |
| `file/driver` | The gate, the requests, the waits | One file |
| `file/table` | A session's open files, and its timer | No handle |
| `file/handle` and its calls | One open, and what it has lost | The client |

All that is under way is an `Activity`, and one guard ends any of them. One notification serves every wait. The timer runs only while a file is open to write. The connection counts the session's file locks, so a change no longer searches all open files for one.

The first form let a handle keep only its session's table alive, while the client looked for idle handles through the whole state of each ended session. A `stat` then passed over a silent writer, although an idle handle had the file open to write. A story of the simulator caught it.

## What was left out, and why

- **The unflushed bytes stay in `FileData`, under its own lock.** Uploads finish on other threads and reads copy out of it, so one lock for both would make a recall wait for a copy of a megabyte.
- **The losses stay apart.** They belong to the client and not to a session, since a handle may lie idle in one session while the next loses writes.
- **The gate stays a semaphore.** A write holds a share of it while it waits for memory, which no step of a state machine can do. A read-write lock cannot say whether a write is the only one.
- **A shard still learns of open files in several ways.** The review proposed one lease on an open file, with a mode. On reading, the five are three. Periodic reports, the census and a purge's watch are one message (`Hold`), sent on three occasions. `openers` is a hint of 40 lines that sends nothing. Uses are logged because a writer must wait for them through a failover. One way for all would have to log every open, or send one at every open from the cache, and a checkpoint's ranks can afford neither. What only mounts of release 0.3 need is already apart, in `mappers/level3.rs` and `proto/level3.rs`.

**The aim of less code is missed.** The crate grew by about 200 lines: the state's fields became methods, and each table that the client holds needed a module that does not know the client.

## An independent check

This covers the open file, and the [delegations and cheaper opens](real-programs.md) that were built on it. It used three mounts of this release and one of release 0.3, at level 4, on a busy machine.

| found | cause | now |
|---|---|---|
| Another node's writable mapping gave `SIGBUS` after a write had returned. | The writer had made the file, closed one of two descriptors, and emptied the file. Only a request for the write lock ended its belief that nobody maps the file, and a truncation's grant follows no request. | Every grant decides that anew. |
| `open(O_CREAT)` gave `ESTALE` through a symlink. | The link's name and then its target's were both guessed absent, and the kernel retries once. | The second try guesses nothing. |
| `open(O_CREAT)` gave `EACCES` for an old file, under a Landlock rule that forbids only making files. | After a guessed lookup the kernel sent no create. | The daemon [guesses only after the kernel has allowed the create](bugs/guess-refuses-a-sandboxed-open.md). |

**Under load,** twelve programs on the four mounts raised counters in other files under `flock` and `fcntl` locks, for 70 s. Five metadata servers were killed in turn, one mount was paused five times, and another until its eviction. No two of 3,849 holds overlapped, and no step was lost or repeated. One call failed, with `EIO` on the evicted mount. After the fixes, 2,792 holds were as clean, with three such calls.

**A paused mount** held up no lock on a file that it had closed, or left without a lock for 2.5 s, nor beside a range that it had held for that long. It did hold up a free `fcntl` lock beside its `flock`, and on a file that it had just made and never locked. Both are more than "a lock that it let go in its last second", and [only the first has a cure](bugs/silent-delegate-holds-free-locks.md).

**These held:** 1,100 ranges on one file; a deadlock between two delegated files of one node; `EIO` for writes and locks that an eviction took; another user's open after a `stat` or an open to write; access times; `ETXTBSY` just after a cached open; and a wrong guess at a FIFO, at another user's file, and at a full inode quota.

**Not tried:** a shard at its limit of locks, full disks, partitions of real mounts, and a cluster at level 3.
