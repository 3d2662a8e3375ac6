# Real programs cost what the benchmark does

**In force in part.** A truncation that locks, opens from the cache and lookups that miss together stand. Three gains have gone, so the tables no longer hold.
Delegations [serve only `flock`](bugs/silent-delegate-holds-free-locks.md), so each of SQLite's locks is a request again. A creator's has [another form](flock-with-a-create.md), and a truncation brings none. A create without `O_EXCL` is [looked up first](bugs/create-truncates-a-renamed-file.md) again.

## The problem

The benchmark's rank makes two requests: a create and a commit. [Real programs' calls](truthful-benchmark.md) cost up to ten. HDF5 takes a `flock`, which was a synced log record, and so was its unlock. An overwrite asked for a write lock after its truncation, and twice announced itself to mappers that did not exist. Every `O_CREAT` without `O_EXCL` was preceded by a lookup.

**The floor** is two requests and two syncs for a new file, as both the create and the close must be durable. HDF5 first tries to open the name, and only a shard can say that it is absent, so its floor is three requests. An overwrite needs an open, one logged change that orders it after other writers, and a commit.

## Each change's gain

42 ranks on two real mounts write 20 files of 4 KiB each, by gfortran and the netCDF library, with three metadata servers. Each cell has the requests for a file, and in brackets a lone rank's syncs of one log. Each column adds one commit to the column before. These are single runs of dev builds on a machine with a load average of 60 to 140, so the table has no times.

| | before | delegations, and a truncation that locks (b39c01d0) | opens from the cache (1b9d7fcb, 377ec284) | no lookup before a create (cfcd98eb) |
|---|---|---|---|---|
| exclusive | 2.01 (2.1) | 2.02 (2.1) | 2.02 (1.9) | 2.03 (2.2) |
| Fortran, new | 3.01 (2.2) | 3.02 (2.0) | 3.02 (2.0) | **2.02** (1.9) |
| Fortran, overwritten | 6.01 (3.2) | **3.01 (2.0)** | 3.01 (2.0) | 3.02 (2.0) |
| netCDF-3, new | 3.02 (2.2) | 3.02 (2.3) | 3.02 (2.2) | **2.02** (2.1) |
| netCDF-3, overwritten | 7.04 (3.0) | **3.30 (2.1)** | 3.16 (2.0) | 3.17 (2.0) |
| netCDF-4, new | 5.02 (3.8) | **3.02 (2.4)** | 3.03 (2.1) | 3.03 (2.6) |
| netCDF-4, overwritten | 10.08 (5.3) | **4.09 (2.1)** | **3.09** (2.4) | 3.07 (2.3) |

The first commit has four parts, whose shares follow from the requests' verbs:

| part | saves |
|---|---|
| The delegation | 2 requests and 2 syncs for each HDF5 file. A lone SQLite `SELECT` fell from 4.0 requests and 3.9 syncs to under 0.05 of each. |
| A truncation to nothing registers its writer and grants the write lock | 1 request and 1 sync for each overwrite |
| A writer that has had the whole file since a grant that told of no mapper announces nothing | 2 requests for each overwrite |
| An `ftruncate` that cuts nothing off goes with the commit before it | 1 request and 1 sync for each Fortran overwrite |

Two more gains are counted in the simulator. A node's 21 ranks take their shared locks on one input with 1 request, where they took 21. Nine files that are each given a `stat` and then read cost 1 open in all, where they cost 9.

**A count of requests leaves one message out.** The kernel sends a close's flush while the `flock` is still held, and its release afterwards. So on a mount the commit cannot return the delegation, and a message without an answer does. A library's close returns it in the commit.

**netCDF-4 stays at 1.5 times the benchmark's requests,** which is its floor. Renewals and repeated lookups add 0.02 to 0.04 to both, so four runs came within 0.01 requests of 1.5 times, and the last was above it. An overwritten netCDF-3 file takes 0.15 requests more than its three, and the cause was not found. Several ranks' trial lookups could share a request, but only by waiting for each other under the directory's lock. That was not built.

### Lookups that miss together

Trial lookups were then made to share a request after all (83b8327c). They need not wait for each other: the kernel wakes all of a directory's readers at once, so one yield gathers them.
In the run above a new netCDF-4 file fell from **3.01 requests to 2.35**, beside the benchmark's 2.02. An overwritten one stays at 3.01. No gain in time was measured.

Only names of one stripe share a request, and that run's directory has not split. By arithmetic, a node's 20 lookups still take about 7 requests on 8 shards, and 15 on 32.

| what a batch answers | verdict |
|---|---|
| Each name's entry and inode | Not built. One file's silent writer would hold up the other names. |
| Each name's entry | Not built. A hit would still need a second round trip, for its inode. |
| **Whether all names are absent** | Built. After a hit each asks again, and the client batches none for 10 s. |

### At depth 9

`shoal bench checkpoint --clients 200 --ranks 4200 --bytes 4096 --depth 9 --rounds 3 --pause 1`, on 4 metadata servers, gave these slowest closes, in seconds. The load average was about 140, and most rounds reported the generator as the limit. "Before" is a release build and "after" a dev build, so compare only within a row.

| | `exclusive` | `netcdf4` | ratio of the medians |
|---|---|---|---|
| libraries, before | 0.49, 0.46, 0.51 | 0.74, 0.72, 0.70 | 1.48 |
| libraries, after | 0.40, 0.40, 0.37 | 0.49, 0.42, 0.43 | 1.08 |
| like mounts, before | 1.55, 1.25, 1.06 | 1.74, 1.25, 1.91 | 1.40 |
| like mounts, after | 1.42, 1.26, 1.20 | 1.11, 0.93, 1.53 | 0.88 |

A ratio under 1 is noise, so these show only that the aim of 1.3 is within reach. It has not been timed on a quiet machine.

## Delegations

| choice | options | why |
|---|---|---|
| Where it is kept | In the leader's memory under a lease; a field of the inode; **a row beside the file locks** | A lease cannot outlast a failover without the client's help. A field holds one session, and would need its own rules for eviction. A row ends as a lock does, so the barrier and the keeping of an evicted holder's locks apply unchanged. |
| A node's readers | One real lock under an owner that stands for the node; **a shared delegation** | The first is a second mechanism, and serves only `flock`. An exclusive delegation alone would let one silent reader keep all others out. |
| On a recall | The client answers each rival; **it hands its locks to the shard** | Afterwards waiters, deadlocks and `F_GETLK` work as they always did. At most 1,022 locks are kept under one, so that they fit in a request. |
| A silent delegate | Wait for its eviction; **`EAGAIN` after 1.5 s** | A non-blocking call must not hang for 30 s, and the lock is most often held. |
| The return | A request; **a message, with a reminder every 30 s** | A request would cost each rank a reply, and the shard an entry of the log. |
| A client that is evicted unawares | The session's lease of 20 s; the cache's lease; **the promise to keep locks, of 2.7 s** | An operator's eviction does not wait for the first. The second lapses in a loaded checkpoint, just when a request costs most. |

Only the options in bold were built.

### What failed

- **Every create for reading and writing got a delegation at first.** Seed 4500019 then refused a shared lock on a file that nobody had ever locked, because its creator fell silent within a second. Now a create asks only while the client's new files do get locked. Until it knows, it asks for `O_RDWR | O_TRUNC`, which is how HDF5 makes a file. The first file of any other program that locks pays one request.
- **The leader at first turned a request for a contended file's delegation into a plain lock as it came.** A repeat of a request that had been granted would then have been answered as a lock that the shard did not have. This was found by reading. The leader now alters the plan, and answers from the table.
- **A truncation at first took the write lock only if one handle had the file open to write.** Under load a netCDF-4 overwrite once cost four requests more. By reading, the kernel had yet to release HDF5's trial open, so a second handle is now allowed. An independent check held two more handles open, one more than is allowed now, and counted the very same four. A test that holds one later failed beside a late release, so a handle now counts only until its first close. A second test adds three closed handles, and counted the same four before that change.

### What it costs

A silent node's file may count as wholly locked, in both families of lock, if only that node had locked it, or had just made it. A lock that covers the whole file keeps the delegation, or every rank of a long checkpoint would hand its lock over after a second. Nodes that take turns at one lock pay a recall every 10 s.

## Guesses

Three guesses come from what a client's programs have lately done (`cache/habits.rs`). The one above can change an answer. The first below [did so at first](bugs/guess-refuses-a-sandboxed-open.md), for a program that a sandbox forbids to create.

- **No lookup before a create,** while the last name that was asked for in the directory was absent. The create is then exclusive, and if the name exists the kernel is sent back to walk the path again. Opening the old file in the create was ruled out: the kernel would take it for new, and tell its watchers so. A wrong guess costs a refused create, which is a sync.
- **A `stat` brings the open** while at least half of the `stat`s are followed by one. The studies of release 0.3 tried this with a real open, which moved the access times of files that nobody read. Here the client tells the shard when it uses the open. A file whose access time is a day old is left out, or a `stat` would save it from a purge.

An open to write could not be cached, because no recall told of a program that starts. Now the shard remembers such opens for a lease, and a program's start recalls the inode's cache locks if there was one.

## Checks

`testing/sim/src/delegations.rs` has the stories, and a load of six programs on three clients under killed and paused servers, paused and cut-off clients, and forced evictions. It checks that no two conflicting holds overlap, that a counter under the lock repeats no step, and that every lock is free in the end. It passed 60 seeds, of which the suite runs 4. Four planted bugs belong to it: `hand-back-no-locks`, `pass-a-delegation-on-early`, `empty-a-file-without-locking-it` and `run-beside-a-cached-open`. Each was switched on by itself in one build, and its story failed.
