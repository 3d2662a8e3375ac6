# The mount

**In force in part.** The kernel still caches nothing, and a request runs on the thread that read it. The kernel now [checks permissions too](local-users.md), mappings use [a twin](twins.md), and no kernel reads through the page cache.

**Problem.** Unmodified programs must see one linearizable tree through FUSE, whose kernel side was
made for a file system that nobody else changes.

Timings are from an otherwise idle 32-core EPYC virtual machine: 8 mounts, 4 metadata servers and 32
threads on 16 cores, making the system calls of mdtest's four phases in one directory at depth 3,
with 3,901-byte files. Each is the median of three runs, which differ by about 10%. The variants
were switches in a throwaway build of 263f2ff.

## Decisions

**The kernel caches nothing, and so is never called back.** From the customer's notes, not measured
here: invalidating a name blocks while a lookup in that directory awaits its reply, which has hung
ceph-fuse; and a timeout starts when the kernel gets the reply, so a paused daemon plants a stale
entry. We did not build invalidation. With timeouts of zero, each component of a path is a request,
answered from the client's cache. The price, and the option for those who would rather not pay it:

| | create/s | stat/s | read/s | unlink/s | one thread: repeated `stat`/s | 4 KiB reads/s |
|---|---|---|---|---|---|---|
| **as shipped** | 3,100 | 26,700 | 15,300 | 3,300 | 4,900 | 21,000 |
| every request handed to the runtime | 3,400 | 22,300 | 13,000 | 3,200 | 2,400 | 10,100 |
| through the page cache | 3,300 | 28,000 | 15,100 | 3,300 | 5,300 | 20,200 |
| `kernel_cache=1` | 2,500 | 36,000 | 20,100 | 2,200 | 273,000 | 1,003,000 |

Caching makes changes *slower*. Once the kernel walks paths alone it must check permissions too (or
a cached name is a way past a directory's mode), and for that it fetches the attributes of a
directory that every create alters.

**A request runs on the thread that read it until it first has to wait.** Its future is polled once
there, and spawned only if it is pending. That doubles the rate of cache hits (second row), and no
blocked request holds a thread: 16 waiters for a lock leave a daemon of 4 threads serving.

**Reads and writes pass the page cache by.** We expected that to cost small reads dearly. It costs
nothing (third row), since a coherent page cache asks for the attributes before each read anyway.
Writing 256 MiB went at 976 MiB/s against 733, and a node holds its data once. Kernels before 6.6
cannot map such a file, and get the page cache.

**A lookup of a directory returns made-up attributes,** valid for no time. The real ones cost a
request for each stripe, and only a `stat` needs them.

**The daemon checks permissions, not the kernel,** for the same reason. Groups come from `/proc`.
They are cached for a second, but only for a thread that lacks the right to change them. Trying
without groups first would be wrong: with mode 0705 a group *loses* rights. The job's name is read
on another thread, since a process's environment is locked while it is in `execve`, which may be
waiting for us.

## What the kernel does between two requests

One system call is several requests, and another client can act between them. Each of these gave a
wrong answer or a wrong error. The linearizability check found the first three.

| What happened | Why | Now |
|---|---|---|
| Two clients both "moved" one file | If both names lead to one inode, `rename` succeeds without asking the file system | A thread that finds one file under two names in a row is given a second inode number for it (`walks.rs`). The first version kept one lookup, and still failed 3 times in 600,000 calls: the kernel looks the target up twice if it had an old answer |
| `ESTALE`, 10 times in 47,000 calls | The kernel must move a directory that it finds in a new place, and only *tries* the locks for that. It retries a call once | A directory in a new place gets a new number (`inodes.rs`). We had hoped to keep no table of inodes at all. The price is `getcwd` in a directory that another client has moved |
| `ESTALE` from `opendir` | The C library calls `fstat` on it, which is never retried | A removed directory reads as empty, with no links |
| A new lock vanished (found in review) | A closed file's release comes late, and the kernel gives its lock owner's id to the next open | A release ends only the bytes that were last locked through its handle ([review.md](review.md)) |
| `flock(LOCK_NB)` could fail after the holder's `close` (foreseen; HDF5 does just this) | Nobody waits for a release | It waits 250 ms before it fails |
| `ESTALE` from `chmod`, `utimes`, `chdir`, `access` and `listxattr`, 131 times in 964 calls on a directory that others kept replacing | Only `stat` and listings had been taught about removed directories | A question by name is asked of the name's next directory, and a change succeeds and shows nowhere (`removed.rs`) |
| `ESTALE` from `lstat`, once in 4,455 calls | The directory had become a file, on both of the kernel's tries | The second try finds it absent |
| `ENOENT` for every create in a directory that existed | Another client had moved it during an `rmdir`, or a `rename` over it, and the kernel marked its inode dead. The first cure only gave it a new number; descriptors stayed dead, twice in 14,000 calls under faults | The change names the directory that is to go, and if that has moved the kernel walks again. Its second try names none, so two such races in one call still do it |
| `ESTALE` from any call on a directory, 5 times in 82,000 calls under faults | A file had taken its name, and was renamed. The daemon moved the directory's number along, and the kernel did not | A lookup that finds a file clears the place |
| `F_OFD_SETLK` failed after the holder's `close`, 19 times in 1,158 tries of three kinds of lock | As for `flock`; but the request looks just like `F_SETLK`, which must not wait | After a refusal, `/proc` tells which it is |

Leaving permissions to the daemon had two more costs. `fs.protected_hardlinks` asks the file system whether the caller may read
and write, and FUSE says yes, so any user could link root's files; the daemon now applies it. And a directory's made-up owner was
root, so that its real one was refused `O_NOATIME`; it is now the caller. Where the kernel checks too (`dev`, `kernel_cache`)
it could go by the made-up mode, if a lookup overtook its own question: 1,047 rightful users were refused in 25 s. There the owner and mode are now real. Also, all of a mount's writes to a file were committed as
whoever had opened it first, and if that was root, a user's write left the setuid bit.

Other bugs that tests found: an unflushed `fallocate` or write did not move its own client's times
(pjdfstest, its only failure); two holders of a shared `flock` that both asked for it alone waited
for ever, where Linux drops the old lock first; and a listing failed with `ESTALE` at any change of
leader (4 times in 200 faults), so all but a huge one is now read whole before any of it is shown.

## Threads, mappings and the kernel

Stresses with exact answers, and then `shoal check shared-files`, on Linux 7.3. None of these needed a fault.

| What happened | Why | Now |
|---|---|---|
| A `write` was lost beside a store into other bytes of its page, in 3 of 19 rounds | The kernel drops the page before the write and after it. A store in between fetches it without the write, and it is then written back whole | Bytes written since a page was fetched are left out of its writing back (`mappings.rs`). That relies on the second drop, which [older kernels](#older-kernels) lack |
| 30 of 40 asynchronous appends of 6 MiB were scrambled | With `FUSE_ASYNC_DIO` their pieces come side by side, and only their order places them | We do without. One thread's `io_submit` no longer has several reads in flight; what that costs was not measured |
| A write was seen before a truncation, and outlived it | It came between the truncation's commit and its request | Writes wait for their client's truncation |
| A read showed old bytes under a write that came after their truncation | It fetched the extents before the cut, and laid the write over them after | A truncation waits for such reads |
| `stat` told 0 of a file that had been written since `O_TRUNC` | With `FUSE_ATOMIC_O_TRUNC` the kernel zeroes its own size late, and at times tells that | The kernel truncates after the open, under the inode's lock. A create is as before |

Two are left, as both lie in the kernel. While a truncation makes a file longer, `stat` tells the kernel's own last size: we
traced answers of 200 that reached the program as 100. And a page that is stored into while a hole is punched in it can be
written back with its old bytes. The kernel then zeroes that part in place, so we cannot tell later stores from stale bytes.
The first failed the new check's first draft, in 4 of 436 files. Its judge now lets a size date from the start of such a truncation.

Nothing was found, with servers killed and paused, in disjoint ranges and appends of three mounts, compaction, truncation by
another mount, or files without a name; nor in 4,000 rewrites among evictions, or SQLite on one mount and on three.

### Why a hole can still be undone

This and the next section have been overtaken: see [old-kernels.md](old-kernels.md).

One thread wrote, punched and read back 8 bytes, 2,999 times. Another kept storing into the page's first byte, and reading the
file, which has the page written back. In three runs 51, 90 and 56 holes were undone; without that reading, none.

The cure for `write` does not carry over. After a punch the kernel keeps a page that is only partly in the hole, so no fetch
tells us that it is right again, and to go on leaving the hole out would lose later stores. Comparing bytes would lose a store
of the same bytes as before.

So we built the call back: leave the hole out, and have the kernel drop the page before the punch is answered. No hole was
undone in five runs. But that call waits, past any signal, for the page to be written back, which is the daemon's own work. If
the daemon is killed then, the waiting thread keeps `/dev/fuse` open, and the kernel never learns that nobody serves it. Of 40
daemons killed under this load one hung so, with its program, until `umount -f` 35 s later. Without the call none of 40 did. We took
it out again: a kill would have left the whole mount hanging, for the sake of one page.

### Older kernels

The second drop came with commit b359af8275a9 in Linux 6.19, and was taken into 6.6.120, 6.12.64 and 6.18.3. Before it,
`fuse_direct_io` drops pages only ahead of the write. A page that is fetched in between then stays, and we go on leaving the
written bytes out of it. We had no such kernel to try.

Dropping the page ourselves is the call back above. The other way is to send those kernels through the page cache, where a
`write` and a mapping share one page. We forced that on 7.3. The POSIX tests passed (fsx was left out), but one run of
`shoal check shared-files --count 2` did not, where the same commit passed unforced. 38 reads showed a part of a newer write, and
141 of 144 files of one mount's threads had no order. In 108 files a read or a size was torn. In two that we traced, a
write under way showed in one read and not in a later one. That is far commoner than what it would cure, so it stays the way
of kernels before 6.6 alone, which we had believed to keep the same promises.

## Why a mount created only 400 files a second in one directory

The kernel holds the directory's lock over a lookup and a create, so eight mounts have eight
changes in flight, each taking 2.4 ms. We guessed at the daemon's threads, then at the disk, then at
the servers' threads. None is the limit by itself:

| Tried | Result |
|---|---|
| 1 to 8 reading threads, 1 to 4 workers | create 2,900 to 3,100/s throughout. One of each gives up to 20% more reads, and 30% less write bandwidth (770 against 1,100 MiB/s). Four stay; `-o threads=1` suits a node that only makes small files |
| Syncing into blocks that were written before | 201 µs against 209 µs for the preallocated ones that the log uses (a busy machine; calls interleaved) |
| 1, 2 or 4 network threads in a server | 3,200, 3,400 and 3,100/s |
| A replica's thread writes small messages itself (263f2ff, removed in cb8caeb) | 3,100 against 3,400/s without; unlinks 3,300 against 3,000. Noise |

Counted from the scheduler's statistics, one empty create is 48 context switches and 1.2 ms of CPU
(on a busy machine): 20 in the daemon, 28 in three servers. A sync takes 0.44 ms and often queues
behind another. By reading the code, some two dozen of the switches are in series. A create in a
storm shares all of them with hundreds of others; a lone one pays in full.

Two of these guesses were given up too soon: see [latency.md](latency.md).

The way out is more in flight, which is [the preload library](preload.md). We considered getting
that from FUSE itself, by giving each path walk its own inode number for a busy directory, so that
each locks another inode. We did not build it: each new number unhooks the old one, which breaks
`getcwd` there and detaches anything mounted below.

## Against the peers

mdtest through 8 plain mounts, from the run whose table and conditions are in
[preload.md](preload.md). The aim was 3 times CephFS in every phase, and the lead in creating
3,901-byte files. **Both were missed on creates:**

| | create | stat | read | remove |
|---|---|---|---|---|
| times CephFS, empty files | 2.7 | 9.5 | 4.0 | 3.3 |
| times CephFS, 3,901 bytes | 2.5 | 19 | 5.3 | 3.2 |

At 3,901 bytes Shoal made 3,111 files a second, MooseFS 3,523, GlusterFS 1,407 and CephFS 1,223.
What limits it is the section above. With the preload library both aims were met. After the work in
[latency.md](latency.md) the mount alone meets them too: 3.9 times CephFS, and 5,307 files against
MooseFS's 4,686.
