# Readers in the page cache

**Replaced** by direct reads. This was withdrawn, as [reads tore](bugs/torn-cached-read.md), and [found zeros](bugs/zeros-in-a-cut-log.md).

**Problem.** Every `read` crossed into the daemon, and every `open` dropped the file's pages, also those that running programs had mapped.
Against MooseFS the customer measured 10 times the time for 4 KiB reads, 117 times for repeated random ones, and 42 times for a mapping beside opens.
We [had found](mount.md#decisions) that the page cache gains nothing, "since a coherent page cache asks for the attributes before each read anyway".
That was true of a stronger promise than we make. A read-only descriptor is owed other clients' writes only as of its client's latest
`open`, `stat`, `fsync` or lock, and each of those reaches the daemon.

## Who drops a page, and when

| Option | |
|---|---|
| Ask before each read (`FUSE_AUTO_INVAL_DATA`, no timeout) | What old kernels get. Measured [before](mount.md#decisions): 20,200 reads a second, against 21,000 direct. |
| The same, with a timeout as long as the lease | Not built. The timeout starts when the kernel gets the reply, so a paused daemon plants a stale one. |
| Drop pages when the shard recalls the inode's lock | Not built. The recall would wait for the kernel, and the kernel for a read that waits for another client's recall. |
| Leave `FOPEN_KEEP_CACHE` out of an `open` that finds a new version | Not built. The kernel drops the pages some time after that reply, so a second `open` that is told to keep them can overtake it. And a `stat` has no such flag. |
| **The daemon drops them itself, inside the call that must show the change** | Chosen. It has no timer and no callback. A paused daemon holds that call up, and nothing else. |

`cached.rs` keeps, for each file that the kernel holds, the oldest version that a page may have come from, and the sizes that the kernel may believe.
Writers stay direct, so promise 7 is untouched.
## Half of a write

At first only a writer on the reader's own mount made it direct. `overlapping-writes` then failed, in its first run: three reads showed part of another client's write.
Each had crossed from a page that the kernel held into one that it fetched from a newer version. The kernel copies the first page before it asks for the second,
and nothing makes it begin a read again. So this cannot be prevented for a descriptor that is cached, and a descriptor is cached or not for life.
The choice must be made well at the `open`. In that run's history, 186 read-only descriptors were opened on mounts:

| A reader is direct if, at its `open` | Cached beside a later writer | |
|---|---|---|
| its own mount has a writer | up to 135 | The first version. |
| the client gets no cache lock on the inode | not counted | One reader's `open` takes the writers' locks, and the next reader finds none. |
| the file changed less than a lease ago | not counted | Whoever reads a file that has just been finished would lose the cache. |
| any client has written, and not closed | 1 | What the shard's log knows. |
| **any client has it open to write** | **0** | Chosen. The leader remembers such an `open` for a lease or two, or until its close, and the log from the first write. |

Fetching the missing page from the old version was not built. It needs old extents and objects to be kept, and another thread's `stat` can still drop the pages in mid-read.
What is left is a file that nobody seemed to be writing at the `open`, and that is then overwritten in place. A writer is also missed between the close of a *copy* of its descriptor and its next write.
[The promises](../docs/use/semantics.md#the-page-cache) say so.

`overlapping-writes` at first did not excuse that, and twice it happened. With seed 902 a reader had opened a new, empty file, which is now direct. With seed 912, after that cure, one
opened between the creator's close and the next writer's open, 10 ms after the file was made. It later held the first page of a segment, and fetched the last of the one before from a newer version.

| Then | |
|---|---|
| Go direct for a while after any change | A further special case, which only makes it rarer. And whoever reads a file that has just been finished would lose the cache. |
| Give those readers `O_DIRECT` in the check | That would no longer try the choice at the `open`. |
| **Judge them by the contract** | Chosen. It promises a read-only descriptor what was synced before its `open`, and lets it use the page cache. No promise makes its `read` atomic, and ext4's is not. |

So the judge was wrong, and it now leaves out one thing: a cell that is torn across two pages, for a mount's reader that opened while nobody had the file open to write. In that run
such readers made 7,143 of 305,812 calls, and 4 of their reads were torn. That few had ever been judged, so we added `cached-readers`, where nearly all are, and no cell crosses a page.
Its first long run failed too: 7 of 309,085 calls stopped at the end of a page, as the file had been cut below the next. Each had the right bytes, and was right that no more followed. Such a read is now judged as two.

**We then took the excuse for torn cells back.** It made `overlapping-writes` less strict than it was before readers had the page cache, and nothing as strict stood in its place.
So that check can fail again, as it did with seed 912, until a cached read shows a write whole. The last check's runs of it were judged with the excuse.

## The size was the hard part

With pages the kernel's own idea of the size matters, and we set that only by replies, which [it may discard](old-kernels.md#what-the-kernel-does).

| What goes wrong | Why | So |
|---|---|---|
| Zeros at the end of a growing file | The kernel pads the last page, and shows the padding as data once the size rises | The padded page is dropped before a larger size is sent |
| Zeros in a file that was cut | A short read should lower the size, but is ignored if any other reply has overtaken it | The size is lowered first, by a `stat` of the daemon's own, and then the read is answered |
| Zeros in bytes that were just written | Having taken a new size, the kernel zeroes the last page from there on, at some later time | While a file has readers only that `stat` changes the size, as we see its end. A write waits for it before it drops its pages |
| Zeros after an append, to a file that another client has cut | The kernel takes the append to have gone to the end that it last knew, and raises its size at some time after our reply | Nothing is padded, and no size lowered, until we have seen it do that |
| Zeros in bytes that were just written, again | A read's own `stat` lowers the size too, and nobody waited for its end | A write, and a larger size, wait for every such `stat` |
| `sendfile` or a mapping stops short | They go by the kernel's size, and never ask | An `open` puts the size right, or else is direct |

The first version watched each reader's lock for an eviction. That missed a reader of its own mount's unflushed writes, which went on
showing them after they were dropped. One task for the mount now sees to both.

## The checks

`keep-stale-pages.patch` takes the pages of any committed version for current. With one fault or none, `contention`, `shared-files`, `live-writers` and `overlapping-writes` each catch it,
153 to 433 times, as bytes that had been overwritten before the open. `stuck-holder` does not. With the chosen rule above, `overlapping-writes` passed nine short runs of nine, five of them preloaded.

On Linux 6.1, in the emulator, no check got a wrong answer, and the tests of readers, pages, mappings and holes passed, as did a short run of fsx. **Two checks failed all the same**, on a host with a load of 100 to 180.
`shared-files` judged 30,000 calls on its files, but broke `Heals` twice: the starved servers went on being called slow. (An earlier try never got a healthy cluster.) `contention` made 761 calls on names, where its test wants 2,000.
`stuck-holder` and the preloaded checks were not run there.

## Listings

`READDIRPLUS` was not built. Its attributes would be valid for no time, so the kernel would ask for each again, and it would make an inode for every name listed.
A listing brings the attributes into the daemon's cache, under locks, and the `stat`s of `ls -l` are answered there.

## Holes

`SEEK_DATA` and `SEEK_HOLE` go by the extents that a read through the same descriptor would use, and fetch no bytes. One request passes over any run of
empty segments. Two things are not in the extents: a mapping's stores, which are written back first, and the blocks of a file that has only unflushed writes.
`tar -S` takes a file with no blocks for one hole, so `stat` now shows one.

## Against the peers

The customer's `everyday` on an idle machine of 32 cores with Linux 6.18, in seconds. Each system had two mounts, and Shoal 4 metadata and 6 object servers.
Medians of six turns, and of three for CephFS and c160246. MooseFS kept two copies and CephFS three; all else was each system's default.

| | c160246 | 6234838 | preloaded | MooseFS 3.0.117 | CephFS 16.2, by FUSE | times MooseFS: plain, preloaded | wanted |
|---|---|---|---|---|---|---|---|
| `small_reads` | 3.12 | 0.48 | 0.47 | 0.68 | 0.75 | 0.7, 0.7 | 2, 1.2 |
| `random_reads_again` | 7.00 | 0.065 | 0.066 | 0.083 | 0.060 | 0.8, 0.8 | 2, 1.2 |
| `mapping_beside_opens` | 2.34 | 0.045 | 0.062 | 0.046 | 0.046 | 1.0, within 50 ms | 2, 1.2 |
| `ten_imports` | 5.44 | 10.47 | 5.17 | 4.09 | 9.56 | 2.6, **1.26** | 3, 1.2 |
| `long_listing` | 0.78 | 4.67 | 2.35 | 1.31 | 5.20 | **3.6**, **1.8** | 2, 1.2 |
| `removal` | 6.44 | 7.87 | 7.96 | 1.60 | 8.78 | 4.9, 5.0 | |

MooseFS lets the kernel keep attributes and directories' names for a second, and answers a change from one server's memory. CephFS is coherent, and calls the kernel back for that.

The reads are won, and **the two tasks that walk paths are slower on a plain mount than they were**. Since c160246 the kernel [checks permissions too](local-users.md#who-checks-permissions), which doubles the
requests of a walk. One start of Python makes 7,800 of them, and 4,200 are for attributes; preloaded it makes 2,300, and 340 on the socket. We suspected the reading of kernel stacks, but that is a fifth
of the daemon's time, and the rest is the crossing. And since Shoal has [ACLs](acls.md), `ls -l` asks for each file's, by a second walk. It used to give up at the first `EOPNOTSUPP`.

After that run the preload library learnt to answer this question from the `stat` that it knows. `ls -l` of 2,000 files at depth 3 then made 54 requests of the kernel's and 9 on the socket, and took 0.06 s on a busy machine.
On a plain mount it makes 28,000, and took 0.54 s. Only a timeout in the kernel would spare those, which is `kernel_cache`. The peers were not run again.
