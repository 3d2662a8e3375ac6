# Bugs

One page for each bug that was found in ff69997 or in its fixes: how it showed, its cause, its fix, its test and what the fix cost. The worst come first. Those that are not wholly fixed are also under
[the known issues](../../README.md#known-issues). The ids are those of [the promises](../../docs/use/promises.md).

## Rank 1

Loses saved data, stops the cluster or a node for good, or lets a user in, in ordinary use or after one slip.

| bug | breaks | state |
|---|---|---|
| [Object servers without their disks take new objects, which the disks then hide](bare-object-servers-take-objects.md) | P6, P13 | **open** |
| [After another client moved a directory, `..` led to its old parent](moved-directory-parent.md) | P2, P41 | **partly fixed** |
| [A `read` into a shared mapping lost its bytes](read-into-mapping.md) | P5, P32 | **partly fixed** |
| [Added disks put two fragments of an old object in one host](added-disks-crowd-a-domain.md) | P13, P61, P70 | fixed |
| [Servers that started before their disks were mounted had every object erased](bare-mount-points.md) | P13, P69 | fixed |
| [Before Linux 6.6 a synced write was stored as zeros](cached-write-stores-zeros.md) | P5, P27 | fixed |
| [A checkpoint onto nearly full metadata disks wedged them for good](checkpoint-wedges-full-disks.md) | P67 | fixed |
| [`close` succeeded though a quota had refused stores through a mapping](close-hides-refused-stores.md) | P5, P35 | fixed |
| [Deleting small files filled the object servers' disks](deleting-fills-the-disks.md) | P67, P68 | fixed |
| [A drain gave up a paused server that had the only copies](drain-forgets-only-copies.md) | P13, P70 | fixed |
| [After a refused commit, reads gave the older file and no error](failed-write-reads-old.md) | P28, P35 | fixed |
| [A process that had lost its lock could still store through a mapping](fenced-process-maps.md) | P45 | fixed |
| [After a disk was forgotten or a third host added, one host's loss took new files](forgotten-disk-halves-parity.md) | P13, P61, P70 | fixed |
| [`fsync`, `close` and an unlock did nothing through a descriptor that lay idle across an eviction](fsync-after-eviction.md) | P5, P43, P44 | fixed |
| [A server on an old, half-full disk filled it and never caught up](half-full-disk-never-catches-up.md) | P12 | fixed |
| [One hung disk hung closes with no limit](hung-disk-hangs-closes.md) | P7, P11 | fixed |
| [A mount with `kernel_cache` wrote from old pages](kernel-cache-ignores-locks.md) | P13, P42 | fixed |
| [`shoal local` used a folder that a stranger had prepared](local-up-in-a-strangers-directory.md) | P50 | fixed |
| [Managers that had gone back gave out a live session's number](managers-forget-sessions.md) | P5, P12 | fixed |
| [Mappings lost synced stores under a lock](mapping-under-lock.md) | P13, P37, P42 | fixed |
| [A write-back undid another client's bytes in its page](mappings-share-a-page.md) | P13, P34 | fixed |
| [Two writes on one mount were stored mixed](mixed-writes-one-mount.md) | P32, P39 | fixed |
| [A preloaded create made its file and failed](preloaded-create-fails-after-effect.md) | P2, P58 | fixed |
| [A preloaded create through a moving symlink opened another file](preloaded-create-through-symlink.md) | P13, P58 | fixed |
| [`shoal project -r` left its tree](project-r-follows-a-symlink.md) | P57 | fixed |
| [A purge took files that were being read](purge-takes-file-in-daily-use.md) | P13, P72 | fixed |
| [A remount dropped `nosuid` and `nodev`](remount-drops-nosuid.md) | P52 | fixed |
| [Replacing a dead metadata server filled the others' disks](replacement-fills-the-disks.md) | P62, P67 | fixed |
| [`shoal rm -r` removed trees other than its own](rm-r-leaves-its-tree.md) | P13, P72 | fixed |
| [User 0 without capabilities was root to the daemon](root-without-capabilities.md) | P50, P53 | fixed |
| [`SEEK_DATA` ran for hours after a refused write](seek-crawls-after-lost-write.md) | P53 | fixed |
| [Anybody on a server could read everybody's files](server-files-are-public.md) | P50 | fixed |
| [Silent or cut-off clients held up every other job's closes](silent-clients-hold-the-credit.md) | P7, P16, P48, P74 | fixed |
| [A slow read made a server throw a sound log away](slow-read-discards-log.md) | P11, P13, P60 | fixed |
| [Before Linux 6.6 a store undid a synced write](store-undoes-a-cached-write.md) | P32, P34 | fixed |
| [A server's open files grew with its age](table-files-outgrow-the-limit.md) | P11, P54 | fixed |
| [A read showed half of a write](torn-cached-read.md) | P37, P39 | fixed |
| [A reader and a truncation hung past `SIGKILL`](truncation-hangs-for-good.md) | P7, P11 | fixed |
| [Two empty members elected a third that was behind](two-empty-disks.md) | P12, P13 | fixed |
| [Two nearly full quotas stalled creates](two-quotas-livelock.md) | P7, P56 | fixed |
| [A mount that stopped dropped what it had not committed](umount-drops-mapped-stores.md) | P5, P13 | fixed |
| [Before Linux 6.6 a write and a page fault hung past `SIGKILL`](write-after-a-cut-hangs.md) | P7 | fixed |
| [Readers found zeros that nobody wrote](zeros-in-a-cut-log.md) | P40 | fixed |

## Rank 2

Any other lost data, wrong answer, hang, crash or hole that has a plain cure.

| bug | breaks | state |
|---|---|---|
| [Objects that the earlier build has crowded stay so, and the cluster is healthy](old-objects-stay-crowded.md) | P13, P70 | **partly fixed** |
| [Open, unlinked files counted for nothing](quota-dodged-by-unlinking.md) | P55 | **partly fixed** |
| [`sendfile` gives short or old bytes](sendfile-misses-writes.md) | P5, P28, P30 | **partly fixed** |
| [A store is not seen where it equals an old page](store-equal-to-an-old-page.md) | P27, P34 | **partly fixed** |
| [Two members on old disks elected a third that was behind](two-old-disks.md) | P12, P13 | **partly fixed** |
| [What was held without an open turned stale after its unlink](unlinked-fifo.md) | P23 | **partly fixed** |
| [A write became zeros under a mapping of the last page](zeros-in-a-mapped-last-page.md) | P32, P34 | **open** |
| [One bad sector made a server restart for ever](bad-sector-restarts-for-ever.md) | P62, P66 | fixed |
| [A member without its table hid a move from one on an old disk](borrower-hides-a-move.md) | P13 | fixed |
| [On Linux 6.1.176 a `chmod` and an `execve` hung past `SIGKILL`](chmod-beside-exec-hangs.md) | P7, P53 | fixed |
| [With no object server, closes failed in turns of 120 s](closes-give-up-in-turn.md) | P7 | fixed |
| [A compaction's late commit pointed a file at a lost object](compaction-slips-past-audit.md) | P6, P13, P70 | fixed |
| [`fstat` told of a name's next inode, and `stat` missed a name that was never absent](descriptor-follows-name.md) | P2, P19, P24 | fixed |
| [Before Linux 6.6 a direct read missed its own process's stores](direct-read-misses-stores.md) | P32 | fixed |
| [An evicted holder's store was written through a newer descriptor](evicted-mapping-beside-a-new-one.md) | P47 | fixed |
| [After an eviction, a clean descriptor was checked against the file's mode again](eviction-checks-modes-again.md) | P44 | fixed |
| [`shoal find` searched another directory than its own](find-leaves-its-mount.md) | P2 | fixed |
| [`shoal find -name '[^k]*'` printed the opposite set](find-negated-class.md) |  | fixed |
| [A flipped bit near the end of an older log file stopped the server](flipped-bit-in-sealed-log.md) | P66 | fixed |
| [A flipped bit in its index stopped an object server](flipped-index-stops-server.md) | P66 | fixed |
| [`shoal fsck` aborted just after `shoal server forget`](fsck-panics-after-forget.md) | P75 | fixed |
| [A user could shed a group on the preload socket](groups-shed-by-a-reused-id.md) | P50 | fixed |
| [Two mappings of one file were different memory](hard-link-mappings.md) | P32, P34 | fixed |
| [A slip in the cluster file gave servers new ids](init-drops-ids.md) | P69 | fixed |
| [A rename that had timed out landed later](late-rename.md) | P11, P13 | fixed |
| [A node took a live directory for removed](live-directory-dead.md) | P2, P22 | fixed |
| [`shoal local` refused folders that no stranger had touched](local-refuses-open-folders.md) |  | fixed |
| [`shoal local` trusted links that a stranger could have moved into an open folder](local-trusts-moved-links.md) | P50 | fixed |
| [`mount -t shoal -o kernel_cache=N` mounted, and said that it had failed](mount-helper-fails-kernel-cache.md) | P59 | fixed |
| [`mount -t shoal` succeeded without mounting](mount-helper-false-success.md) | P59 | fixed |
| [Nobody found a manager that had moved](moved-manager-is-unheard.md) | P44, P63 | fixed |
| [One connection could fill a metadata server's memory](one-connection-fills-a-server.md) | P75, P76 | fixed |
| [While one server grew to six, files were saved with one copy](one-copy-while-growing.md) | P61 | fixed |
| [A thread's first preloaded call deadlocked in a signal handler](preloaded-open-in-handler.md) | P58 | fixed |
| [A jump out of a preloaded open left its name behind](preloaded-open-left-by-longjmp.md) | P2, P58 | fixed |
| [A read could leave no trace for a purge](purge-misses-a-read.md) | P72 | fixed |
| [No purge reached below 64 levels](purge-passes-deep-files.md) | P72 | fixed |
| [Writes were free while a truncation was reclaimed](quota-overshoot-after-truncation.md) | P55 | fixed |
| [A restarted quota master counted one shard](quota-overshot-after-restart.md) | P55 | fixed |
| [One cut link stalled a shard for as long as it lasted](raft-takes-no-detour.md) | P7, P64 | fixed |
| [A read that an eviction overtook missed its own mount's committed write](read-misses-commit-at-eviction.md) | P30, P38 | fixed |
| [A read showed its mount's later write without another's earlier one](read-skips-earlier-write.md) | P27, P28 | fixed |
| [A rename that an eviction had failed landed later](rename-lands-after-eviction.md) | P11, P13 | fixed |
| [A restart after a surge stranded log files](restart-leaks-log-files.md) | P67 | fixed |
| [After its daemon restarted, a job that had lost its lock wrote by path](restarted-mount-forgets-locks.md) | P11, P45 | fixed |
| [Setuid outlived an empty `chown`, and a user's write through root's descriptor](setuid-outlives-a-change.md) | P52 | fixed |
| [A split directory's size and links were of no instant](split-directory-counts.md) | P2, P4 | fixed |
| [No change moved a split directory's time once it was set ahead](split-directory-mtime.md) | P24 | fixed |
| [A squashed root read what the cache held](squashed-root-and-the-cache.md) | P52 | fixed |
| [A `stat` missed synced bytes beside a truncation](stat-misses-growth.md) | P30 | fixed |
| [A read across two large segments mixed two versions](torn-read-across-segments.md) | P39 | fixed |
| [One refused write made `truncate`, `chmod` and new descriptors fail](truncation-after-refused-write.md) | P56 | fixed |
| [A mount that one shard had evicted kept its locks for 30 s after it woke](woken-mount-keeps-lost-locks.md) | P43, P48 | fixed |
| [A user's waiting writes grew the daemon without bound](writers-bloat-the-daemon.md) | P53, P76 | fixed |

## Rank 3

Rare and of little harm, or the kernel may allow no cure.

| bug | breaks | state |
|---|---|---|
| [Appends by `RWF_APPEND` overwrote each other, and a short `writev` tore](append-by-flag.md) | P27, P29 | **partly fixed** |
| [A part of one large write outlived its mount](large-write-in-part.md) | P10 | **partly fixed** |
| [Managers that have run on old disks make the right ones stop](old-managers-stop-the-right-ones.md) | P62 | **open** |
| [Silent clients hold up their own job's closes for 10 s](silent-clients-stall-their-own-job.md) | P16, P48 | **open** |
| [A descriptor kept an old ACL, and refuses the new owner's `fchmod`](stale-owner-and-acl.md) | P24, P51 | **partly fixed** |
| [`syncfs` succeeds and saves nothing](stopped-mount-drops-writes-kill.md) | P5, P13 | **partly fixed** |
| [A large truncation frees its bytes step by step](truncated-bytes-count-a-while.md) | P56 | **open** |
| [Disks that the release before has wedged may need their newest files deleted](wedged-log-needs-its-files-deleted.md) | P67 | **open** |
| [The file in which writes wait grew for as long as any waited](backlog-file-grows.md) | P76 | fixed |
| [A late reply to a `chmod` dropped stores](chmod-drops-stores.md) | P34 | fixed |
| [An open that may create gave `ESTALE`](create-meets-symlink.md) | P2, P24 | fixed |
| [An empty manager held a level's entries before its pledge](entries-before-pledge.md) | P71 | fixed |
| [A sparse pack was never emptied if its files had grown](grown-files-stay-in-their-pack.md) | P67 | fixed |
| [A very long `--wait` panicked](long-wait-panics.md) |  | fixed |
| [A new shard knew of no limit at first](new-shard-has-no-limits.md) | P55 | fixed |
| [A shell lost writes to a number that the library had taken](preloaded-shell-descriptor.md) | P58 | fixed |
| [The end of a domain's maintenance ended its drains](resume-ends-drains.md) | P63 | fixed |
| [The kernel checked a call by the mode from before a `chmod`](stale-mode-race.md) | P50 | fixed |
| [`lstat` of a name gave no links, after the same thread's `rmdir`](stat-after-rmdir-has-no-links.md) | P2 | fixed |
| [A test of split directories failed when its directory split](test-splits-in-mid-count.md) |  | fixed |
