# What the fixes cost

**A record, and no decision.** It is of an earlier release.

Release 0.3 mends [the bugs](../bugs/README.md) that reviews found in ff69997. No work was done to win speed back. Each bug's own page has its cost in full.

## Speed, at 83e82ec5

Both commits took three turns on one virtual machine of 32 AMD EPYC cores with nothing else on it. The host kept its CPUs waiting for 1 to 36 s in a turn of ff69997, and for 9 to 93 s in one of 83e82ec5.
No checkpoint had an error.

| | | ff69997: median (range) | 83e82ec5 | time, as a ratio |
|---|---|---|---|---|
| checkpoint, s | empty files, slowest create | 0.30 (0.28 to 0.45) | 0.33 (0.29 to 0.33) | 1.09 |
|  | 4 KiB, slowest create | 0.34 (0.29 to 0.35) | 0.33 (0.31 to 0.40) | 0.96 |
|  | 4 KiB, slowest close | 0.99 (0.93 to 1.09) | 1.00 (0.95 to 1.02) | 1.01 |
|  | 1,000 ranks on one mount, slowest create | 1.69 (1.63 to 2.21) | 1.90 (1.71 to 2.14) | 1.12 |
|  | the same, preloaded | 0.73 (0.71 to 0.86) | 0.86 (0.86 to 0.95) | 1.18 |
| mdtest, a second | create | 3,880 (3,850 to 4,380) | 3,740 (3,720 to 3,810) | 1.04 |
|  | stat | 14,470 (12,930 to 15,930) | 13,180 (12,850 to 14,880) | 1.10 |
|  | read | 11,650 (8,910 to 12,590) | 10,060 (8,800 to 10,370) | 1.16 |
|  | remove | 3,280 (2,960 to 3,860) | 3,100 (2,550 to 3,180) | 1.06 |
| mdtest preloaded, a second | create | 10,700 (10,690 to 12,580) | 10,580 (6,940 to 10,730) | 1.01 |
|  | stat | 22,840 (19,480 to 23,610) | 22,450 (21,740 to 26,430) | 1.02 |
|  | read | 21,150 (19,740 to 23,070) | 18,970 (12,530 to 19,050) | 1.11 |
|  | remove | 13,300 (12,310 to 15,560) | 11,840 (8,830 to 12,210) | 1.12 |
| everyday, s | 50,000 reads of 4 KiB, cold | 0.53 (0.51 to 0.54) | 3.06 (2.83 to 3.28) | **5.8** |
|  | 20,000 random reads of them again | 0.063 (0.061 to 0.065) | 7.58 (7.08 to 7.87) | **120** |
|  | ten passes over a mapping | 0.050 (0.048 to 0.052) | 0.057 (0.045 to 0.060) | 1.14 |
|  | ten starts of Python | 9.32 (9.14 to 10.90) | 9.22 (8.30 to 9.72) | 0.99 |
|  | `ls -l` of 5,000 files | 5.15 (4.12 to 5.38) | 4.70 (4.46 to 4.82) | 0.91 |
|  | `rm -r` of them | 7.87 (7.10 to 8.11) | 7.13 (6.67 to 7.89) | 0.91 |
| everyday preloaded, s | 50,000 reads of 4 KiB, cold | 0.49 (0.46 to 0.49) | 3.10 (3.08 to 3.33) | **6.3** |
|  | 20,000 random reads of them again | 0.060 (0.058 to 0.063) | 8.35 (7.60 to 8.51) | **139** |
|  | ten passes over a mapping | 0.063 (0.052 to 0.063) | 0.067 (0.066 to 0.072) | 1.06 |
|  | ten starts of Python | 5.05 (3.91 to 5.21) | 5.53 (5.25 to 5.80) | 1.09 |
|  | `ls -l` of 5,000 files | 0.109 (0.090 to 0.124) | 0.121 (0.119 to 0.125) | 1.11 |
|  | `rm -r` of them | 7.58 (6.32 to 7.91) | 7.88 (7.33 to 8.31) | 1.04 |
| everyday with `kernel_cache`, s | 50,000 reads of 4 KiB, cold | 0.49 (0.46 to 0.53) | 0.47 (0.46 to 0.49) | 0.95 |
|  | 20,000 random reads of them again | 0.057 (0.054 to 0.061) | 0.058 (0.057 to 0.063) | 1.02 |
|  | ten passes over a mapping | 0.038 (0.036 to 0.045) | 0.041 (0.038 to 0.045) | 1.08 |
|  | ten starts of Python | 2.50 (2.12 to 2.76) | 2.50 (2.40 to 2.93) | 1.00 |
|  | `ls -l` of 5,000 files | 0.63 (0.54 to 0.66) | 0.71 (0.68 to 0.77) | 1.12 |
| writes, s | 20,000 of 4 KiB to a new file, `O_RDWR` | 2.04 (1.23 to 2.12) | 4.21 (4.12 to 4.29) | **2.1** |

So small reads take six times as long, and repeated ones over 120 times, unless the mount has `kernel_cache`. Small writes that extend a file which is open to read too take
[twice as long](../bugs/zeros-in-a-mapped-last-page.md). The other ranges mostly overlap. An earlier run, of d45cd633, had the checkpoint's creates 17 to 20% slower, but for a plain mount's.

```sh
shoal local up --dir D --meta 8 --object 3 --mounts 0
shoal bench checkpoint --config D/client.toml --clients 4800 --ranks 100800 --bytes 0    # and then 4096
shoal local up --dir E --meta 4 --object 6 --mounts 2
shoal bench checkpoint --config E/client.toml --mount E/mnt/0 --clients 1 --ranks 1000 --bytes 4096 [--preload LIBRARY]
```

mdtest had 32 ranks on 8 mounts of the second cluster, and 1,000 empty files each in one directory (`-F -P -N 1`). The [everyday programs](one-machine.md#everyday-programs) ran on that cluster too. `kernel_cache` was 60 s.

The slowest close of `shoal-check recovery-storm` has a limit of 5 s. In three turns of another run it took 4.00, 4.15 and **5.02** s at ff69997, and 4.28, **5.49** and 4.45 s at 816c2366.
The two misses were the turns in which the host kept the CPUs waiting longest: 110 and 220 s, against 30 to 74.

**Not timed:** a write to a file that another node has mapped is [committed, and waits for that node](../bugs/sendfile-misses-writes.md). While a node has such a mapping,
[each of its reads](../bugs/read-into-mapping.md) takes a look into `/proc`, as does [each write to a shared file](../bugs/append-by-flag.md). `single_user` [no longer speeds paths](../bugs/moved-directory-parent.md).

## Where Shoal now waits or refuses

| | because of |
|---|---|
| A group with two empty disks, and managers or shards that have gone back, stop for an operator. | [two-empty-disks](../bugs/two-empty-disks.md), [two-old-disks](../bugs/two-old-disks.md), [managers-forget-sessions](../bugs/managers-forget-sessions.md) |
| A new file system waits for its object servers, and is not founded beside disks of an earlier one. | [bare-mount-points](../bugs/bare-mount-points.md) |
| No object is freed while the managers are away, and `fsck` waits for them. | [two-old-disks](../bugs/two-old-disks.md) |
| A sparse pack stays if moving its files out would free nothing. | [deleting-fills-the-disks](../bugs/deleting-fills-the-disks.md) |
| A surge can get `ENOSPC` at half of the metadata disks' free space. A shard stays at two copies until a server has room. | [checkpoint-wedges-full-disks](../bugs/checkpoint-wedges-full-disks.md), [replacement-fills-the-disks](../bugs/replacement-fills-the-disks.md) |
| A drain that could lower what an object survives is refused, such as from three domains to two. Small clusters store more parity. | [added-disks-crowd-a-domain](../bugs/added-disks-crowd-a-domain.md), [forgotten-disk-halves-parity](../bugs/forgotten-disk-halves-parity.md) |
| After many restarts of an object server, `status` is healthy only once an audit has run. | [drain-forgets-only-copies](../bugs/drain-forgets-only-copies.md) |
| A change whose shard cannot be reached waits without limit, where it failed after 120 s. | [late-rename](../bugs/late-rename.md), [rename-lands-after-eviction](../bugs/rename-lands-after-eviction.md) |
| After a lost write, every descriptor of that mount that was open on the file gives `EIO`, for reads too. | [failed-write-reads-old](../bugs/failed-write-reads-old.md) |
| A mount takes up to 75 s to stop while it has unflushed writes and no servers. | [umount-drops-mapped-stores](../bugs/umount-drops-mapped-stores.md) |
| Another client's `stat`, `open` or write waits up to 10 s for a large `write` to end. | [large-write-in-part](../bugs/large-write-in-part.md) |
| `kernel_cache` mounts are read-only. Before Linux 6.6, other mounts refuse shared mappings. | [kernel-cache-ignores-locks](../bugs/kernel-cache-ignores-locks.md), [cached-write-stores-zeros](../bugs/cached-write-stores-zeros.md) |
| A write-back gives `EIO` where it cannot tell its own stores from another client's bytes. | [mappings-share-a-page](../bugs/mappings-share-a-page.md) |
| Relative paths give `ESTALE` in a directory that has been moved out of the mount's reach. | [moved-directory-parent](../bugs/moved-directory-parent.md) |
| `purge` refuses an age under two days. The tools refuse a path through another user's symlink, and `shoal local` a stranger's folder. | [purge-takes-file-in-daily-use](../bugs/purge-takes-file-in-daily-use.md), [rm-r-leaves-its-tree](../bugs/rm-r-leaves-its-tree.md), [local-up-in-a-strangers-directory](../bugs/local-up-in-a-strangers-directory.md) |
| One user's writes beyond 4 GiB at once on a node give `ENOMEM`, and one that finds no memory in 120 s `ETIMEDOUT`. | [writers-bloat-the-daemon](../bugs/writers-bloat-the-daemon.md) |
| A new shard's changes wait until shard 0 has told it the quotas. | [quota-overshot-after-restart](../bugs/quota-overshot-after-restart.md) |
| To replace more object disks at once than a file can lose takes a vouch. So do managers that are restored from a copy. | [bare-object-servers-take-objects](../bugs/bare-object-servers-take-objects.md), [old-managers-stop-the-right-ones](../bugs/old-managers-stop-the-right-ones.md) |
| A site that gets a third domain, or grows from one or two servers, has its data written again, and is not healthy meanwhile. | [old-objects-stay-crowded](../bugs/old-objects-stay-crowded.md) |
| For 7 s after a metadata server has stopped, readers do not pass a dead writer over. | [reader-passes-a-live-writer](../bugs/reader-passes-a-live-writer.md) |
| An `fsync` of a shared file waits for its other writers, and for a silent one's eviction. | [fsync-leaves-other-mounts-writes](../bugs/fsync-leaves-other-mounts-writes.md) |
| After an election, a new write lock, a truncation, and an `fsync` or `close` of a file that others may know wait until the leader is a second old. That was 0 to 0.3 s longer than other changes waited. After a handover by a leader that knows of mapped files, changes wait 1.1 s. | [sendfile-misses-writes](../bugs/sendfile-misses-writes.md) |
| A write waits up to 1.5 s for a paused node that has its file mapped. A directory's rename or removal and a `chown` wait 1.1 s for one that watches them. | [mappers-wait-for-each-other](../bugs/mappers-wait-for-each-other.md), [moved-directory-parent](../bugs/moved-directory-parent.md) |
| Beyond 2,048 watches a `chdir` into a new directory waits 6 ms. At a quota, a change waits up to 45 s for the room of a removed directory's extended attributes. | [moved-directory-parent](../bugs/moved-directory-parent.md), [removed-directory-forgets](../bugs/removed-directory-forgets.md) |
| A session's first open on a shard waits for a sync. At a quota, room that has just been freed waits for the file's readers to report. | [quota-dodged-by-unlinking](../bugs/quota-dodged-by-unlinking.md) |
| After a failover, a `stat` of a mapped file waits while its pages are compared. | [foreign-change-drops-every-page](../bugs/foreign-change-drops-every-page.md) |
| While the managers are away, a change takes more round trips, and a lock may wait 3 s after an election. | [late-change-beside-a-third-node](../bugs/late-change-beside-a-third-node.md) |
| While they are away, an object server on an old disk takes nothing, nor does a restarted one that no metadata server reaches. | [old-object-disks-without-managers](../bugs/old-object-disks-without-managers.md) |
| After a pause of 20 s, a mount's changes wait until it hears from a server, or for 15 s. | [call-before-eviction-is-heard](../bugs/call-before-eviction-is-heard.md) |
| A `link` tries again for as long as others replace its source. | [link-misses-a-replaced-source](../bugs/link-misses-a-replaced-source.md) |
| Before Linux 6.18, the pages of closed files are dropped as often as every 10 s. | [unlinked-fifo](../bugs/unlinked-fifo.md) |
| A write that passes its shard's allowance first commits its node's other open files of that owner. | [open-files-share-their-room](../bugs/open-files-share-their-room.md) |
| From level 3, a session's first `stat` of a file on a shard waits for a sync. A long write near a quota is committed before it returns. | [held-file-goes-for-a-quota](../bugs/held-file-goes-for-a-quota.md), [long-write-loses-its-room](../bugs/long-write-loses-its-room.md) |
| A server that meets damage restarts once more before it sets anything aside. It waits up to 20 s for a bad sector, and 10 s for a broken batch. | [slow-read-discards-log](../bugs/slow-read-discards-log.md), [bad-sector-restarts-for-ever](../bugs/bad-sector-restarts-for-ever.md), [misread-cuts-the-log](../bugs/misread-cuts-the-log.md) |
| A member that restarts, or is empty, may wait until a borrower has its table. One that has dropped its table must hear both the others, and its group is at two copies meanwhile. | [borrower-hides-a-move](../bugs/borrower-hides-a-move.md), [half-full-disk-never-catches-up](../bugs/half-full-disk-never-catches-up.md), [wedged-log-needs-its-files-deleted](../bugs/wedged-log-needs-its-files-deleted.md) |
| After a table has been copied, a third member that differs is named, and not mended for a pass or two. | [copied-table-outvotes](../bugs/copied-table-outvotes.md) |
| A shard gives `ENOSPC` while one member is short of space and another is away. | [checkpoint-wedges-full-disks](../bugs/checkpoint-wedges-full-disks.md) |
| A metadata server that starts while the managers are away votes 2 or 10 s later, and not while they are stopped for an operator. A new shard waits for a member that is down. | [witness-loses-the-race](../bugs/witness-loses-the-race.md), [managers-and-shards-go-back-together](../bugs/managers-and-shards-go-back-together.md), [two-empty-disks](../bugs/two-empty-disks.md) |
| A new session waits for up to five syncs, and after the managers' election for up to 3 s more. | [ticks-starve-the-managers](../bugs/ticks-starve-the-managers.md), [managers-forget-sessions](../bugs/managers-forget-sessions.md) |
| Of two managers under one name, the earlier stops working. | [moved-manager-is-unheard](../bugs/moved-manager-is-unheard.md) |
| A server does not start on an open folder that it may not close. `shoal init` refuses keys without their register. | [server-files-are-public](../bugs/server-files-are-public.md), [init-drops-ids](../bugs/init-drops-ids.md) |
| `drain --wait` fails once nothing has moved for 15 s. A call to an object server that is silent for 65 s is made again, or fails. | [drain-waits-for-ever](../bugs/drain-waits-for-ever.md), [hung-disk-hangs-closes](../bugs/hung-disk-hangs-closes.md) |
| A session's requests beyond 64 MiB at one server are refused as an overload. A listing starts over if its shard's pins pass 640 MiB. | [one-connection-fills-a-server](../bugs/one-connection-fills-a-server.md), [pins-keep-memory](../bugs/pins-keep-memory.md) |
| `mount` may wait a minute for a mount that is there already, and fails if that is not the one asked for. It refuses an unknown argument. | [mount-helper-false-success](../bugs/mount-helper-false-success.md), [remount-drops-nosuid](../bugs/remount-drops-nosuid.md) |
| After an eviction or a daemon's restart, `EIO` can also reach bystanders that have the file open or mapped on that node, and a reader's first `fsync`. | [evicted-mapping-beside-a-new-one](../bugs/evicted-mapping-beside-a-new-one.md), [fenced-process-maps](../bugs/fenced-process-maps.md), [orphan-outlives-its-lock](../bugs/orphan-outlives-its-lock.md), [restarted-mount-forgets-locks](../bugs/restarted-mount-forgets-locks.md), [fsync-after-eviction](../bugs/fsync-after-eviction.md) |
| A change by a process that has lost a lock fails only once the shards of its mount's dropped changes have heard of the eviction. | [fenced-rename-lands-later](../bugs/fenced-rename-lands-later.md) |
| With `O_SYNC` each MiB waits for a commit. A preloaded `sync` waits for every Shoal mount of the node. | [short-synchronous-write-is-not-saved](../bugs/short-synchronous-write-is-not-saved.md), [stopped-mount-drops-writes-kill](../bugs/stopped-mount-drops-writes-kill.md) |
| A read beside commits is made again, and through a writer's descriptor it may take a write lock. | [torn-read-across-segments](../bugs/torn-read-across-segments.md), [read-skips-earlier-write](../bugs/read-skips-earlier-write.md) |
| An `open` after a refused write waits until that write's uploads have ended. | [truncation-after-refused-write](../bugs/truncation-after-refused-write.md) |
| After a `chmod`, another thread's first look may wait for the caller to get a core, and a check on another node waits for its kernel to take the new mode. | [chmod-drops-stores](../bugs/chmod-drops-stores.md), [stale-mode-race](../bugs/stale-mode-race.md) |
| A `stat` of a split directory that is changing holds its changes up for a moment. A file's first open after a day waits for a sync. | [split-directory-counts](../bugs/split-directory-counts.md), [purge-misses-a-read](../bugs/purge-misses-a-read.md) |
| Near a quota a change may wait for more rounds, for a truncation to be reclaimed, or up to 10 s for a mount of release 0.2. | [two-quotas-livelock](../bugs/two-quotas-livelock.md), [truncated-bytes-count-a-while](../bugs/truncated-bytes-count-a-while.md), [quota-waits-for-an-older-mount](../bugs/quota-waits-for-an-older-mount.md) |
| Root without capabilities is refused what the kernel refuses it, and quotas. For root the tools follow no link that another user can rename. | [root-without-capabilities](../bugs/root-without-capabilities.md), [tools-follow-a-renamed-link](../bugs/tools-follow-a-renamed-link.md) |
| An exclusive create on a plain mount costs a lookup more if its caller has a read-only mount of the file system. In a mount namespace of its own it reads its table of mounts, and costs that lookup if the table exceeds 32 KiB. | [exclusive-create-says-read-only](../bugs/exclusive-create-says-read-only.md) |
| A write that may make a file longer waits for the kernel to grow, if its node has opened the file with `O_RDWR`. | [zeros-in-a-mapped-last-page](../bugs/zeros-in-a-mapped-last-page.md) |
| Opening an `O_PATH` descriptor through `/proc` can give `ESTALE`, if the daemon could not see the call that made it. | [hard-link-mappings](../bugs/hard-link-mappings.md) |
| An object server that has audited below level 3 and then dies holds a census up until its eviction. | [hold-before-level-3](../bugs/hold-before-level-3.md) |

## Formats

- **Level 3** has the new messages and rows, which [level-3.txt](../../testing/encodings/level-3.txt) lists. An upgraded cluster keeps the bugs whose cures need those until `shoal upgrade` has switched it on. The level has changed since 7577154, whose logs may not open.
- Each server marks its directory with a file `formation-…`, and makes the directory 0700. An object server keeps its disk's age in a file's name, `age-…`, and a metadata server keeps all of those in `ages`.
- A mount keeps a file under `/run/shoal` for each handle that has a lock.
- Numbers of sessions now take 5 or 6 bytes, where they took 1 to 3. After a vouch, inode numbers have 57 bits or more.
- Two messages of the handshake end in the formation, and a stored vote can say that its replica began empty, or whose table it has copied. Release 0.2 ignores both.
- The preload socket is at version 4. A library and a daemon of different releases leave all calls to the kernel.
