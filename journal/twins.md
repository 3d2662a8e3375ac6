# Mappings have an inode of their own

**In force.**

## The problem

A direct read, `process_vm_writev` or `MPI_Put` pins the pages that it fills. The kernel drops all pages of a direct descriptor's file at each `mmap` and each truncation, and those of a write.
It looks at no pin, so the bytes go into a page that no file has. `MPI_Put` [lost bytes](bugs/read-into-mapping.md) in 13 to 17 of 20 rounds, on one node and with no fault.

## The options

| option | outcome |
|---|---|
| The daemon finds a read's buffer in its caller's registers, and stores the bytes there itself | Release 0.3. It misses io_uring, `MPI_Put` and reads from other file systems, and has root write into users' memory |
| Refuse shared mappings | Loses nothing, and stops SQLite's WAL and `numpy.memmap`. It is what kernels without passthrough now get |
| Pass mappings through to a second inode, the *twin* | Chosen. `MPI_Put` lost bytes in 0 of 20 rounds |

Each open is answered with `FOPEN_DIRECT_IO | FOPEN_PASSTHROUGH`. Reads and writes come to the daemon as before, and `fuse_file_mmap` hands a mapping to the backing file before it reaches its drop.
That file is on a private mount of the same daemon, which only faults, `msync` and `madvise` reach.

## The decisions within it

The alternatives here were judged by reading the kernel, and were not built.

**Every open gets a twin,** also one that only writes. The kernel fails an open with `EIO` if another open of the inode has got a backing file since our answer, and nothing tells when an answer has landed.

**The twin's opens are answered.** With `ENOSYS` they would cost nothing. But a descriptor is released at its `close`, though its mapping lives on, and only the twin's release tells of the mapping's end.
Without that a `flock` would end too soon, and nobody could tell whether an evicted process may still store. So both opens share one handle, which ends with the later release.

**An unused twin is 2 GiB less one byte long,** so that an open, a write and a truncation need not tell it anything, and it can serve the next file. It takes the file's size after its first fetch.
A longer one could not be opened by a 32-bit program without large-file support. It grows by a notification, and shrinks by the answer to a `stat`: a truncation would drop every page.

**A write is put into the pages,** by `FUSE_NOTIFY_STORE`. The daemon tells stores by comparing a page with its original, and a write-back may bring the page from before or after the patch.
No lock can order the two: the patch needs the page's lock, which `fuse_page_mkwrite` holds while it waits for the write-back. So the daemon patches, waits for the write-backs under way, and then changes the original.
If one of them had other bytes there, it reads the page, which has the last word. A `pwrite` to the twin would take the inode's lock, which `msync` holds while it waits for other nodes.
A mapping in the daemon would have it wait for itself with its memory locked.

**Another node's change is patched in too,** where a page may be pinned: [foreign-change-drops-every-page](bugs/foreign-change-drops-every-page.md). The first form (f898a6da) still dropped those pages.
That was a wrong guess: the old write into the caller's memory had covered plain reads there, and two nodes that read into neighbouring slices lost bytes by their fourth round.

**Before Linux 6.16** `sync_file_range` returns once the kernel has copied a page. There the daemon syncs the whole twin, or uses a barrier while a program's `msync` has the inode's lock.

**A killed daemon** can wait for its own answer on the private mount, which no `umount -f` reaches. That mount has a watchdog of its own. If that is killed too, the next daemon with the same config aborts the mount.

## What it costs

Each open takes one more request that its caller waits for, and each last close one that nobody waits for. No server gets a request more for that.
A read or write of pages that can be stored into takes a `sync_file_range` on another thread. Such a write also takes the notification, and a second wait.

Medians of 1,000 calls on files of 4 KiB, in turns on both builds. They are development builds, on a machine with a load of 55 on 32 cores, so only the ratios count.

| µs | release 0.3 | f898a6da |
|---|---|---|
| create, write, close | 4,501 | 4,370 |
| open, read, close | 294 | 291 |
| open, map, load, close | 496 | 1,107 |
| `pwrite` into a mapped page | 212 | 198 |
| `pread` of a mapped page | 140 | 96 |

By reading, a small mapping is dearer because its first fault reads ahead by 1 MiB in a twin that is still long, and because a twin that has had pages is not used again.

- [`sendfile` can miss a store](bugs/sendfile-misses-stores.md) for a moment, on some kernels.
- Shared mappings need Linux 6.9 and the host's `CAP_SYS_ADMIN`, where 6.6 was enough.
- A writable mapping whose descriptor is closed does not keep its node from running the file. The daemon could refuse that, but the twin's release may be late, and a program that was just linked would then not start. [A trial showed that](bugs/exec-beside-closed-mapping.md).
- By reading: `sync_file_range` on a descriptor does not reach its mappings, and only one overlay fits on top of a mount.

## An independent check

It replayed some 30,000 random calls on a model: stores, loads, writes, cuts and holes from two mounts, and reads and writes into and out of the file's own mapping. All agreed.
Six users went through 2,100 reused twins and saw nobody else's bytes. With 15,000 files mapped the daemon had 292 descriptors, and 36 once they were closed, when the kernel had freed the twins too.
SQLite's WAL, `numpy.memmap`, /proc, `noexec` and 600 killed mappers showed no fault. After a killed daemon or an eviction, `msync` gave `EIO`.

It found [three calls that passed over stores](bugs/stores-left-behind.md), and that another node's change [still lost plain reads](bugs/foreign-change-drops-every-page.md). These are fixed.
A program that stores over another node's write as soon as a load shows it, before that write has returned, can get `EIO` from `msync`. So it can in release 0.3.

## Two regressions that the last checks found

**Loads saw another node's write in pieces.** A patch gave a page only the words that differed, which took 128 notifications for a record of 2 KiB. A spinning load saw 184 of 200 writes half done, against 3 in release 0.3,
and two runs of the promise check failed on that. It took only an idle `O_RDWR` descriptor beside a read-only mapping.

| cure | why, or why not |
|---|---|
| Drop the pages while no writable mapping has shown itself | A first pin could be lost again, beside any foreign write to its page. Not built. |
| Always copy the whole written range | A mapping's write-back reports whole pages, so nodes that share a page would overwrite each other's stores. Not built. |
| **Copy the whole written range while no writable mapping has shown itself** | Chosen. A writable mapping shows itself by its first fetch or write-back. |

Beside a writable mapping, a load can still see a write that is under way in many pieces. And by reading, the chosen cure can overwrite a store that comes before the first write-back of a writable mapping whose pages a read-only mapping has fetched,
if it races with a foreign change on both sides of it in its page, and the shard's range for that change is wider than the bytes that were written. That is so for a write-back, and beyond 256 ranges.
With the cure the spinning load saw 0 and 1 of 200 writes half done, in two runs. That loss was then staged, and [the first option replaced this cure](bugs/first-store-is-patched-over.md).

**Each lock looked through all of its file's handles** for those that were half released. With 72,000 holders a lock cost 2.2 to 2.4 times as much as with none. Those handles now have a map of their own, and the ratio is 1.0.
The test is `a_lock_looks_only_through_the_handles_that_are_half_released`.
