# The page cache, and the kernels that sites run

**In force in part.** The tests on old kernels stand. The cached way was withdrawn, as [it stored zeros](bugs/cached-write-stores-zeros.md).

**Problem.** Debian 12 has Linux 6.1, and RHEL 9 has 5.14. Before 6.6 the mount sent every read and write through the page
cache, and trusted the kernel to drop its pages when a reply showed a new size or time. On 6.1 `shared-files` broke CloseToOpen
and OneMount with no fault (from the customer's measurements of c160246; one run of ours broke OneMount). And descriptors
that are open for writing must now see every write of any client, so nothing that the kernel keeps may stand in the way.

## What the kernel does

From `fs/fuse` of Debian's 6.1.196 and 6.12. We did not read 5.14.

| Where | What | So |
|---|---|---|
| `fuse_file_mmap` | Before 6.6, `MAP_SHARED` on a descriptor with `FOPEN_DIRECT_IO` is `ENODEV`, and the daemon is not told | The choice is made at the open, blind |
| `fuse_change_attributes` | A reply's attributes are discarded if a write, a lookup or another `stat` of the inode has ended since it was asked for, or a write or truncation is changing its size. The caller goes on with the old pages and size | **No reply can be trusted to refresh anything** while two threads of a node use a file. Ranks always do |
| `fuse_file_llseek` | `SEEK_END` asks, and then uses the inode's size and not the answer | It could be wrong on *every* kernel. Nobody had noticed |
| `fuse_fill_write_pages` | A cached write fills pages and unlocks them before the daemon hears of it, and is cut after each partial page that was not cached | One `write` is up to three requests, and nothing marks the last |
| `fuse_cache_read_iter` | A cached read asks for attributes through its descriptor, and then takes pages one by one | The daemon learns when a read begins, and never when it ends |
| `fuse_direct_io` | On 6.1 a direct write drops no pages. From 6.6 it drops them before, and with b359af8275a9 after too | A mapping may never see it |
| `fuse_reverse_inval_inode` | Invalidating pages also discards the replies that are awaited | A daemon cannot drop pages and deliver a size in one request |

## The options

None but the chosen one was built, as each fails by the source above and not by a figure.

| Option | Why not |
|---|---|
| Every writable descriptor direct | Exact, and by far the simplest. But no file could be mapped shared and writable: not by `numpy.memmap`, SQLite's WAL, or fsx |
| A new modification time in every reply, so that the kernel drops its pages | Our first idea. It is the reply that gets discarded |
| A kernel inode for each open, so that nobody overtakes a reply | Two processes' mappings would no longer share memory, silently. Threads still share a descriptor |
| Push the size with `FUSE_NOTIFY_STORE` | It only grows the file, and overwrites a byte that a mapping may have stored |
| Drop pages when a shard calls a lock back | The callback would wait for the kernel, and the kernel for a read that waits for another client's callback |
| Lock reads against writes in the daemon, and poll `/proc/TID/io` for their ends | It might make calls atomic on one node. `lseek` and `io_uring` do not count there, and one missed end hangs a file |
| **Correct the kernel at the start of each cached read** | Chosen |

## What we do

A descriptor is direct whenever that costs nothing: always from 6.6, and before that if it cannot read, appends, or has `O_DIRECT`.
For the others, the question before each read is the hook (`Volume::revalidate`):

1. If the file's version or size has changed, the daemon calls `statx` on the caller's own descriptor, through `/proc`, until the
   size that the kernel *holds* is right. `AT_STATX_DONT_SYNC` shows that size, so this is verified and not hoped for.
   `SEEK_END` on a writable descriptor gets the same on all kernels. Beside one thread that kept writing, simply trying again took
   2,247 and 2,242 tries for 200 new sizes (this way forced on 6.18). With writes paused for each try it takes 209 and 225. A thread whose writes go on
   *lengthening* the file, as its kernel knows it, can still hold a read up until it rests or passes the true end.
2. It invalidates the pages: for a read-only descriptor if the file has changed, and for a writable one always, since another
   client's overwrite changes no version until it is committed.

A direct write or a punch invalidates the pages under it, if the inode has ever had any. That makes b359af8275a9 unnecessary, and
cures the hole that a store could undo. A read-only descriptor's pages are now kept by version, which is what serving
them from the page cache on all kernels will need. What this costs on an old kernel was not measured, as we have one only in an emulator.

## The hang that had stopped us

[We had built the invalidation before](mount.md#why-a-hole-can-still-be-undone), and taken it out: a daemon that is killed during one
never exits, so the kernel never learns that nobody serves the mount. Nothing inside the process can help, since the stuck thread
holds the table of descriptors, and so not even a pipe closes. But a *thread's* death can be signalled (`PR_SET_PDEATHSIG`). A shell
waits for that, with the connection's `abort` file as its output. With the shell disarmed, the test that kills a daemon among
punches and stores hung in its first round, in `folio_wait_bit`. Armed, it passes its ten.

**That does not cover a kill that takes the shell too,** as the end of a PID namespace or a `SIGKILL` to a whole cgroup does. We saw it once on 6.1:
`shoal-check` gave up on a missing kernel module, its namespace ended, and a daemon stayed in `invalidate_inode_pages2_range`. Then it takes `umount -f`,
which `shoal local` and `shoal-check` [now do in effect](second-reading.md).

## What is left, and the check

A cached call is not atomic, and cannot be made so (rows four and five). Neither is a read on ext4: beside a thread that kept
overwriting 13,000 bytes, 79,737 of 100,000 reads there were torn. So on an old kernel `shared-files` opens half of its files with `O_DIRECT`,
and judges those as ever. For the rest, a cell may be torn if a write to it was not yet promised to the reader, and one mount's reads
and sizes count only if they overlap no change. On 6.6 and later it is unchanged. ([Since then](second-reading.md), the other cells of such a read count too.)

| Test, in `posix::page_cache` | c160246 on 6.18 | c160246 on 6.1 | now, on both |
|---|---|---|---|
| `SEEK_END` while the name is looked up | wrong | wrong | right |
| a read of another mount's bytes while a neighbour writes | right | wrong | right |
| a hole beside a mapping's stores | undone | undone | kept |

With step 2 taken out, one run of `shared-files` found nothing, and nor did the first draft of the second test: each of its rounds changed the size,
which makes the kernel drop its pages anyway. It now overwrites in place too, and fails in its second round.

## The emulator

On a busy host, three runs side by side never got a cluster up. The guest had failed to calibrate its cycle counter and fallen back on
the emulated HPET, so `testing/kernel/boot` now tells it the frequency. That was not enough: its four processors were also getting a third
of a core each. With three cores in all, a cluster is up in about 13 s, and pjdfstest takes 731 s where the host takes 29. The first short run of
fsx failed on the usual limit of 27 ms an operation, and now has none.

In the emulator `shared-files` makes only some hundreds of calls on its shared files, which proves little. So we also forced the old way on 6.18,
in a throwaway build: 110,000 calls and two faults, and nothing broken.

## A test that never ended in the emulator

The filter `mapping` of `make test-kernel` picked up `remapped_files_large_mappings_and_long_writes_lose_nothing_through_an_eviction`, which ran for over 22 minutes on Linux 6.1.
Its loads write files of 160 and 128 MiB round after round, and its object servers' disks are in memory. In a second run the guest's available memory fell from 6.3 GB to 94 MB in 164 s of its time, which is 12 minutes of ours.
Calls went on completing throughout, but with a load of up to 107 on two emulated cores the scenario never got beyond its first fault. That run was then stopped.
The test could not pass there anyway, as shared mappings give `ENODEV`. `make test-kernel` now skips it.
