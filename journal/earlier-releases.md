# The changelog of releases 0.1 to 0.4

**A record, and no decision.** Release 0.6 serves none of these. A site that runs one goes through each later release in turn. [The changelog](../CHANGELOG.md) has those from 0.5 on.

## 0.4

Commit a1be90ae, level 4. This release fixes bugs that lost data or gave wrong answers. It adds backup and repair of the metadata, five replicas as a setting, pools of flash and disk, undelete, soft and default quotas, a cache of file data on each node, and a failover in about a second.
Real programs need fewer requests. A checkpoint closes only a little sooner than in release 0.3, its slowest create comes later, and mapping a small file [takes longer](costs-of-level-4.md). [Its run at full scale](results/full-scale-0.4.md) has the figures and the missed targets.

### Upgrade from 0.3

Mounts stay up, and programs keep running. A *level* is a version of the formats on the wire and on disk. Release 0.4 works at level 3, like release 0.3, until you switch on level 4.

1. **Be at level 3 under release 0.3.** If `shoal status` offers level 3, run `shoal upgrade --level 3`. Upgrade any mounts of release 0.2, which 0.4 refuses.
   A 0.4 server in a cluster below level 3 stops with that advice, and leaves its disk untouched.
2. **Check the clients against [the new requirements](../docs/admin/sizing.md#clients):** root for writable mounts, the `loop` module, and Linux 6.9 for shared mappings.
3. **Install 0.4 on the servers,** and [restart them one by one](../docs/admin/operating.md#restart-all-servers), in any order. `shoal status` shows each server's version.
4. **Run at level 3 for as long as you like.** To roll back, repeat step 3 with the 0.3 package. Release 0.3 refuses the new settings `marks_dir`, `replicas` and `pool`, so first remove any that you added. Set no `pool` before step 5.
5. **Switch on level 4. There is no way back from this step.** `shoal status` names the servers that prevent it: those that run 0.3, and those that are down. Run `shoal server forget` for any server that is lost for good.

   ```sh
   shoal upgrade --level 4
   ```

6. **Upgrade each client** when it suits you: install the whole package, and mount again. `shoal status` counts the old mounts. Finish before the next upgrade.
   A `client.toml` from release 0.3 keeps `read_memory_bytes` at 256 MiB. For the new default, run `shoal init` again, and copy `site/client/` to the clients.
7. **[Back up the metadata](../docs/admin/recovery.md#back-up-the-metadata),** now and every day. Set any soft quotas again, because release 0.3 ignored them.

A mount of 0.3 keeps that release's bugs. The changes below that are marked † take effect only at level 4.

**A site on 0.3** must go through 0.4. A cluster that mixes 0.3 and 0.4 has bugs that can lose data, and 0.5 did not cure those. To avoid them:

- Stop the jobs and unmount all clients first, so that no mount of 0.3 meets a server of 0.4. Such a mount can lose stores into mappings, and ignores pools.
- Begin only while `shoal status` is healthy. Add, drain or replace no server until all run 0.4, since a removed member that runs 0.3 can let a shard elect two leaders.
- Switch on level 4, and go on to 0.5 before you set pools or run `shoal fsck --repair`.

### Changes that can break a setup

| change | reason |
|---|---|
| Shared mappings need Linux 6.9 with FUSE passthrough, where 6.6 was enough. Older kernels give `ENODEV`. | Without passthrough, the kernel dropped pages that io_uring, `O_DIRECT` or `MPI_Put` were filling, and the bytes were lost. |
| A writable mount takes root, and so does `shoal local up` with mounts. `make demo` uses `sudo`. Without root, `ro` implies `kernel_cache=0.001`. | A daemon without root's capabilities gave stale sizes, modes and paths. |
| A mount's type is `fuseblk.shoal` on most kernels, on a loop device. Add that type wherever you list `fuse.shoal`, as in `umount -a -t`. `/etc/fstab` is unchanged. | `sync` and `syncfs` saved nothing, because the kernel did not pass them to a plain FUSE mount. |
| The commands and the preload library of 0.3 do not recognise a 0.4 mount. Programs with the old library run correctly, but as slowly as without it. | The mount's type has changed. |
| A node's `sync` waits for its Shoal mounts, and so for a paused daemon. `syncfs` gives `EIO` if an open file of the mount cannot be saved, or has lost writes that no `close` has reported. | Both calls now save open files and mappings. |
| † Opening a program for writing, or truncating it, gives `ETXTBSY` while any node runs the program. Mounts of 0.3 get `EBUSY`. | A rebuild on one node killed jobs on the others. |
| † If a dead or paused node has a file mapped for writing, a write to that file waits until the node's eviction: 30 s, where it was 1 s. If the wait fails after 120 s, the call gives `ETIMEDOUT`, though its bytes are saved. Each new writable mapping costs one log sync. | A paused node's later stores into its stale pages were lost. |
| An append by `RWF_APPEND` through io_uring or in a 32-bit program gives `EAGAIN` if another node has data at the file's cached size. So does a write at exactly that size, if the daemon [cannot tell it from an append](../docs/known-issues.md#an-unseen-append-by-rwf_append). Retry it. `O_APPEND` is never refused. | The write may be an append by `RWF_APPEND`, which overwrote the other node's bytes. |
| A write of a third of a MiB or more by io_uring, by a 32-bit program, or in an `io_submit` of over 128 requests locks the rest of the file, which slows nodes that share a file that way. | Long writes of that kind were committed in parts. |
| † A dead or paused node can [hold up a free file lock](../docs/use/semantics.md#when-another-client-goes-silent) until its eviction, on a file that it locked, unlocked, made or emptied in its last second. A non-blocking call gives `EAGAIN` after 1.5 s. | A node that is alone at a file decides its `flock` and `fcntl` locks itself, so HDF5 and SQLite send no request for them. |
| `fallocate` gives `EDQUOT` or `ENOSPC` if the file's growth does not fit. It still reserves nothing. | The call succeeded whatever the room. |
| A `read` into a shared mapping, or a store, can [give `EIO` at `msync`](../docs/known-issues.md#a-mappings-stores-are-refused-where-another-node-changes-the-same-page) in rare cases, if another node changes the same page. | The daemon no longer writes into its callers' memory. One mechanism now protects every kind of transfer. |
| A write to a file that another node has mapped for writing waits while that node fetches the changed pages that it has cached. Overwriting and syncing 64 MiB took about four times as long on a busy machine. Meanwhile that node's loads can show a part of the write. | Those pages are now updated in place. Dropping them lost the bytes of reads into them. |
| `sync_file_range` and `posix_fadvise` no longer reach a mapping's pages, and `sendfile` can [miss a very recent store](../docs/known-issues.md#sendfile-splice-and-copy_file_range-miss-a-recent-store). A writable mapping whose descriptor is closed no longer stops its own node's `execve`. Only one overlayfs can be stacked on a mount. | Mappings now use a second inode on a private FUSE mount, so that the kernel drops no pinned pages. Each daemon therefore has two FUSE connections and two watchdog processes. |
| `st_blksize` is 128 KiB, where it was 1 MiB. Calls of 1 MiB are still the fastest. | Python reads that much for each small record. |
| A mount [caches file data](../docs/design/data.md#the-cache-and-read-ahead), and so keeps up to `read_memory_bytes` after its reads have ended. The default is now 320 MiB. To measure or check the servers, read with `O_DIRECT`. | Each of a node's ranks fetched a shared file for itself, and a slice fetched whole objects. |
| A read through a read-only descriptor waits during its shard's failover, and fails after 120 s without that shard. It costs a request while another node writes the file. | Programs that only called `read`, such as HDF5's SWMR readers, never saw new data. They now see every commit, and † live writers' buffered bytes. |
| † A file's modification time is that of its last write, and no longer that of its `close`. | A late `close` misled `make`. |
| † Deleted files that a dead or paused client may have open stop counting against quotas after 1.5 s. An account can exceed its limit by those files. | One paused client stalled other clients' writes near a quota until its eviction. |
| † `shoal setquota` refuses a soft limit above its hard limit. In a cluster with pools, `shoal setstripe -p` refuses an unknown pool. | Both options were ignored, and now take effect. |
| Two old disks among a shard's three servers always stop the shard, even if the third disk is current. So does a lone metadata server's old disk. [Bring the latest disks back, or vouch](../docs/admin/recovery.md#several-disks-are-empty-or-old). | Such disks could serve stale metadata. |
| After [copying two or three managers' directories at once](../docs/admin/operating.md#move-a-data-directory), you must run `shoal server vouch`. Copied object servers need the managers to be up. | Servers that ran on copies made the original disks obsolete. |
| In `shoal fsck --json`, `damaged_files` lists paths. The inode numbers are now in `damaged_inodes`. | Finding each path took a `find` over the whole file system. |
| `shoal find` may miss or repeat a name that is renamed within a split directory while it runs. It shows sizes as last committed, and nothing of a directory that the user may read but not search. | The command held each directory whole in memory, and now [scans on the shards](../docs/design/scan.md). |

### New for users

- † A project can keep deleted files, for [`shoal undelete`](../docs/use/undelete.md).
- `shoal du` sums up a tree by directory, owner and age, in a scan on the servers.
- [The preload library](../docs/use/preload.md) answers small cached `pread` calls inside the process, and takes over `unlinkat` and `openat` relative to a descriptor. A threaded program's first call no longer waits about 25 ms.
- Nodes that append to one log no longer pay a commit for each line.
- In a checkpoint without the preload library, a mount saves each small file while it makes the next. The slowest close comes sooner, and the slowest create later.
- † `O_TMPFILE`, birth times and `chattr +i` work.
- `fallocate` takes `KEEP_SIZE` and `ZERO_RANGE`, and a file handle works on any mount.

### Changes for administrators

| change | reason |
|---|---|
| † Object servers can be put in [pools](../docs/use/pools.md). `shoal setstripe -p` chooses one, and `shoal migrate` moves files between them. | Every file was spread over flash and disks alike. |
| [A rebuild](../docs/design/data.md#rebuilding) takes the most endangered objects first, and yields the network to jobs. † All servers of a placement group share the decoding. | A rebuild nearly doubled a checkpoint's time. |
| An object server [finds out whether its disk spins](../docs/design/data.md#on-the-disk), and sizes its reads, and † its writes, for that kind of disk. On flash, large fragments enter the servers' page cache at their second read. | Spinning disks sought about once for each MiB. |
| † A crowd of writers [keeps to fewer servers](../docs/design/data.md#connections). | Every client connected to every object server. |
| † A dead metadata server is [replaced after 0.9 s](../docs/design/timing.md#when-a-metadata-server-dies-in-silence), where it was 2 s, once no mount of 0.3 is connected. Leases are shorter, so clients renew them three times a second instead of twice. | A dead server added 2 s to a checkpoint, and a dead rack 7 s or more. |
| A server that is [only busy](../docs/design/partial-faults.md#slow-servers) no longer counts as having a slow disk or link. | Sound servers lost their leaderships under load. |
| † [`shoal backup` and `shoal restore`](../docs/admin/recovery.md#back-up-the-metadata) for the metadata, and [`shoal fsck --repair`](../docs/admin/recovery.md#fsck-finds-damage). Once there is a backup, replaced objects may take up to 5% of the object disks. | Losing all replicas of one shard ended the file system, and `fsck` mended nothing. |
| † [Five replicas](../docs/admin/operating.md#survive-any-two-servers) for shards and managers, by `replicas = 5` or `shoal replicas 5`. New clusters of three replicas are laid out so that half as many pairs of servers share a shard. | Losing two metadata servers could stop every checkpoint, and an operator had to step in after a power cut that killed one server. |
| A metadata server keeps up to 4 GiB of log for each shard while a member is away, [as its disk has room](../docs/design/replication.md#catching-up). | A server that was away for seconds had to copy all its metadata again. |
| † [Soft limits, grace times and default quotas](../docs/use/quotas.md#soft-limits-defaults-and-df). `setquota -b` and `-i` now take effect. Before level 4, and through a mount of release 0.3, those flags are still ignored, with a note. `df` in a project shows the project's room. | Soft limits were ignored, and job scripts ask `df` whether their output fits. |
| Each server notes how far its data disk has come in a 4 KiB file, its *mark*, in `/var/lib/shoal/marks`, or in the new setting `marks_dir`. Keep marks off the data disks. | Two old disks could serve stale metadata while the managers were down. |
| A server's start reads its log and index from the disk, not from the page cache. | After a failed sync, a server trusted pages that never reached the disk, and lost acknowledged changes. |
| A stopped `shoal local` cluster can be moved or copied. | A copy used to run on the original's data. |
| † Object servers [share the reads of data that a whole job wants](../docs/design/data.md#hot-fragments), with up to 64 MiB of memory each. | One server sent each MiB of a program to a whole job. |
| † A directory that only a few clients fill splits over 16 shards, and [widens](../docs/design/protocol.md#widening) as it grows, also onto new servers. | A directory of 2,000 names took a stripe on every shard, and an old one never used new servers. |
| New directories and splits go around shards that have no quorum. | One such shard stopped every checkpoint. |
| Request metrics have the new verbs `use`, `scan`, `backup`, `order` and `undelete`. The metrics `shoal_disk_spins` and `shoal_decoded_bytes_total` are new. | They count the new requests, and show the kind of each disk and the work of rebuilds. |
| The managers log one line for the clients that they evict together, and name the first eight. | A dead job gave thousands of lines. |
| A mount's daemon [moves a thread to a lone caller's core](../docs/design/mount.md#a-lone-caller), within the daemon's own cores. Its default `threads` is up to 8, where it was 4. | Most of a cached call's time went to waking cores. |

### Changes to `shoal bench`

| change | reason |
|---|---|
| [New flags](../docs/reference/bench.md) `--calls`, `--overwrite` and `--depth`, and `"job"` in workloads. The output begins with the slowest durable close. | Real programs make other calls than exclusive creates, and a job resumes at its last close. |
| Analysis has its own processes and sessions, so `--analysis-clients` come on top of `--clients`. Its latencies cannot be compared with earlier releases'. | Most of the measured tail was the generator's own. |
| [New loads](../docs/reference/bench.md) `restart` and `launch`. | Nothing measured a whole job's reads of one file, or what reads cost the servers. |
| An overloaded run ends, names the side that fell behind, and exits 1. | Such a run did not finish. |

### Other fixes

- A shard could get two leaders in one term, if a server lost its disk during an election in the middle of a move.
- † `F_SETLKW` and `lockf` give `EDEADLK` in a deadlock, where they waited for ever.
- A failed io_uring or AIO write no longer truncates the file to a stale size, which cut off other nodes' saved bytes.
- A read of over 1 MiB no longer mixes two writes, [with some exceptions](../docs/known-issues.md#a-long-read-mixes-two-writes), such as io_uring.
- A write of over 1 MiB no longer stalls and tears behind 256 MiB of waiting writes, or tears on a machine whose pages are larger than 4 KiB.
- After `umount -f`, the daemon saves the stores into mappings.
- A write keeps or clears setgid by the writer's groups, not the opener's. A store into a mapping keeps setuid and setgid, as on ext4, except under `squash_root`.
- † A node that fills a group's or a project's quota through several open files gets `EDQUOT` from `write`, not from `close`.
- A node's own truncation no longer drops stores into a mapping, or gives a first `sendfile` zeros.
- `tar --sparse` no longer archives zeros for a new file that was filled through a mapping. A time set by `utimes` is no longer lost at `munmap`.
- `mmap` beside a write no longer hangs, and a long write no longer stalls beside an unlock.
- † A file that is mapped again at once no longer misses other nodes' writes.
- Moving a directory no longer gives other nodes `ESTALE` if its old parent is busy or a shard is away. † The `rename` waits until a node that works in the directory has the right `getcwd`, even behind a long queue.
- `link` no longer gives `ENOENT` while its own node replaces another name of the source.
- † A split directory's modification time no longer returns to a time that was set earlier.
- The preload library leaves a create to the kernel within 64 descriptors of the limit, because such a create could fail and leave its file.

[The journal](bugs/README.md) has each bug's cause, cure and cost.

## 0.3

Commit ebdbdef6, level 3. This release fixed about 200 bugs that reviews found in 0.2. Level 3 added the detection of old disks by other servers, session numbers that never repeat, and routes around bad links for Raft's messages.
Reads stopped using the page cache, and `kernel_cache` mounts became read-only. [The journal](results/costs.md) has the costs.

## 0.2

Level 2, which added `--reason` to `shoal server drain` and `maintain`.

## 0.1

Level 1, the first release. It does not work with earlier builds, or with their disks.
