# Fixed bugs

A bug's page tells how it showed, its cause, its cure, its test, and the cure's cost. **[The open bugs](open.md) have a page of their own,** and each bug has its row either there or here. The ids are those of [the promises](../../testing/promises.md).

## Bugs of release 0.4, and later finds

Testers and readers were models, and ranks and states are model-labelled. A bug without a page of its own links to the page that tells of it.

| source | meaning |
|---|---|
| script | Testers showed it with a script. |
| list | It was gathered from the journal, the documents and the tests of 0.4. |
| new | It was found later, perhaps in a fix that no release had. |
| earlier | It was found before release 0.4. |

### Rank 1

Loses confirmed data, or is a serious security hole.

| bug | source | state |
|---|---|---|
| [sync-misses-a-lost-lock](sync-misses-a-lost-lock.md) | new | fixed in 0.6 |
| [purge-in-a-bind-mount-spares-nothing](purge-in-a-bind-mount-spares-nothing.md) | new | fixed in 0.6 |
| [async-write-truncates](async-write-truncates.md) | list | fixed in 0.6 |
| [contained-daemon-fences-nobody](contained-daemon-fences-nobody.md) | new | fixed in 0.6 |
| [evicted-holders-child-overwrites](evicted-holders-child-overwrites.md) | new | fixed in 0.6 |
| [first-old-mount-unheard](../failover-in-a-second.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [fsync-hides-a-cut-off-writer](fsync-hides-a-cut-off-writer.md) | new | fixed in 0.6 |
| [fsync-hides-an-old-mounts-loss](fsync-hides-an-old-mounts-loss.md) | new | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [gateway-tells-one-client-of-a-descriptor](gateway-tells-one-client-of-a-descriptor.md) | new | fixed in 0.6 |
| [old-mount-writes-weak-pool](../pools.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [preload-socket-passes-sandbox](preload-socket-passes-sandbox.md) | list | fixed |
| [replaced-mount-takes-a-holders-stores](replaced-mount-takes-a-holders-stores.md) | new | fixed in 0.6 |
| [two-servers-confirm-one-copy](two-servers-confirm-one-copy.md) | new | fixed in 0.6 |
| [two-winners-beside-0.3](../five-replicas.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [unlogged-mappers-lose-stores](../file-uses.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [failed-look-passes-for-nothing](failed-look-passes-for-nothing.md) | new | fixed in 0.6 |
| [aio-batch-appends-an-overwrite](aio-batch-appends-an-overwrite.md) | new | fixed |
| [capability-exchange](capability-exchange.md) | list | fixed |
| [contained-msync-confirms-lost-stores](contained-msync-confirms-lost-stores.md) | new | fixed |
| [create-follows-a-removed-symlink](create-follows-a-removed-symlink.md) | new | fixed |
| [create-truncates-a-renamed-file](create-truncates-a-renamed-file.md) | new | fixed |
| [damaged-managers-start-afresh](damaged-managers-start-afresh.md) | new | fixed |
| [early-vouch-asks-for-no-repair](unlink-before-repair-loses-a-file.md) | new | fixed; from level 5 on |
| [exit-hides-lost-writes](exit-hides-lost-writes.md) | new | fixed |
| [fence-ends-for-a-threaded-holder](fence-ends-for-a-threaded-holder.md) | new | fixed in 0.6 |
| [five-replicas-trust-clocks](five-replicas-trust-clocks.md) | list | fixed |
| [fsync-hides-a-dead-delegate](fsync-hides-a-dead-delegate.md) | new | fixed |
| [fsync-hides-a-refused-commit](fsync-hides-a-refused-commit.md) | new | fixed; from level 5 on |
| [fsync-hides-an-evicted-writer](fsync-hides-an-evicted-writer.md) | script | fixed; from level 5 on |
| [fsync-passes-a-paused-writer](fsync-passes-a-paused-writer.md) | script | fixed |
| [gateway-confirms-lost-writes](gateway-confirms-lost-writes.md) | script | fixed |
| [gateway-reopen-hides-lost-writes](gateway-reopen-hides-lost-writes.md) | new | fixed |
| [gateway-tells-only-one-client](gateway-tells-only-one-client.md) | new | fixed in 0.6 |
| [growth-in-steps-keeps-one-parity](growth-in-steps-keeps-one-parity.md) | script | fixed |
| [write-beside-full-disks-keeps-one-parity](write-beside-full-disks-keeps-one-parity.md) | new | fixed |
| [half-started-pool-takes-all-data](half-started-pool-takes-all-data.md) | script | fixed |
| [held-write-drops-kept-files](held-write-drops-kept-files.md) | list | fixed |
| [ids-repeat-after-vouches](ids-repeat-after-vouches.md) | list | fixed in 0.6; numbers can repeat, but no old handle opens them |
| [killed-backup-verifies](killed-backup-verifies.md) | new | fixed |
| [killed-program-unlinks-later](killed-program-unlinks-later.md) | new | fixed |
| [killed-rm](killed-rm.md) | new | fixed |
| [late-heartbeat-reaps-open-files](late-heartbeat-reaps-open-files.md) | new | fixed |
| [late-return-is-not-discarded](late-return-is-not-discarded.md) | new | fixed |
| [local-down-drops-writes](local-down-drops-writes.md) | list | fixed |
| [local-trusts-renamed-files](local-trusts-renamed-files.md) | list | fixed |
| [lock-after-eviction-leaves-old-pages](lock-after-eviction-leaves-old-pages.md) | new | fixed |
| [long-misread-cuts-log](long-misread-cuts-log.md) | list | fixed |
| [managers-vouch-passes-a-member](managers-vouch-passes-a-member.md) | new | fixed |
| [managers-vouch-renumbers-groups](managers-vouch-renumbers-groups.md) | new | fixed in 0.6; from level 6 on |
| [mapped-lock-is-not-fenced](mapped-lock-is-not-fenced.md) | script | fixed in 0.6 |
| [migration-drops-all-kept-files](migration-drops-all-kept-files.md) | script | fixed |
| [outage-drops-all-kept-files](outage-drops-all-kept-files.md) | script | fixed |
| [overlapping-syncfs](overlapping-syncfs-misses-the-error.md) | list | fixed |
| [pause-at-the-open-hides-a-later-death](pause-at-the-open-hides-a-later-death.md) | new | fixed |
| [paused-server-reaps-open-files](paused-server-reaps-open-files.md) | new | fixed |
| [preload-passes-a-renamed-mount](preload-passes-a-renamed-mount.md) | new | fixed |
| [put-back-destroys-the-original](put-back-destroys-the-original.md) | new | fixed |
| [read-error-at-start-erases-fragments](read-error-at-start-erases-fragments.md) | script | fixed |
| [refused-pool-drops-anothers-files](refused-pool-drops-anothers-files.md) | new | fixed; from level 5 on |
| [remounted-disk-passes-for-whole](remounted-disk-passes-for-whole.md) | script | fixed |
| [repair-gives-up-data](repair-gives-up-data.md) | list | fixed; from level 5 on |
| [repair-misses-busy-directories](repair-misses-busy-directories.md) | new | fixed |
| [repair-misses-renamed-file](repair-misses-renamed-file.md) | new | fixed |
| [repair-moves-a-live-directory](repair-moves-a-live-directory.md) | script | fixed |
| [repair-reopens-a-closed-directory](repair-reopens-a-closed-directory.md) | new | fixed |
| [repair-writes-off-a-readable-file](repair-writes-off-a-readable-file.md) | script | fixed |
| [restart-erases-rotten-fragments](restart-erases-rotten-fragments.md) | script | fixed |
| [restore-admits-bare-mount-points](restore-admits-bare-mount-points.md) | new | fixed |
| [restore-clock](restore-clock.md) | new | fixed in 0.6; numbers can repeat, but no old handle opens them |
| [restore-drops-all-kept-files](restore-drops-all-kept-files.md) | new | fixed in 0.6; from level 6 on |
| [restore-reuses-inode-numbers](restore-reuses-inode-numbers.md) | script | fixed; its page names a case that is left |
| [rm-of-a-dangling-name-ends-a-shard](rm-of-a-dangling-name-ends-a-shard.md) | script | fixed |
| [rocksdb-after-failed-sync](rocksdb-after-failed-sync.md) | list | no bug |
| [rotten-fragment-dropped-whole](rotten-fragment-dropped-whole.md) | list | fixed |
| [second-put-not-compared](second-put-not-compared.md) | list | fixed |
| [stat-makes-appends-overwrite](stat-makes-appends-overwrite.md) | new | fixed |
| [switch-clock](switch-clock.md) | new | fixed |
| [syncfs-hides-lost-stores](syncfs-hides-lost-stores.md) | script | fixed |
| [touch-reopens-a-closed-directory](touch-reopens-a-closed-directory.md) | new | fixed |
| [undelete-loses-a-linked-file](undelete-loses-a-linked-file.md) | script | fixed; from level 5 on |
| [undelete-loses-a-whole-project](undelete-loses-a-whole-project.md) | script | fixed; from level 5 on |
| [unlink-before-repair-loses-a-file](unlink-before-repair-loses-a-file.md) | script | fixed; from level 5 on |
| [unlock-leaves-old-pages](unlock-leaves-old-pages.md) | script | fixed |
| [unmapped-stores-miss-the-unlock](unmapped-stores-miss-the-unlock.md) | new | fixed |
| [unmounted-disks-take-writes](unmounted-disks-take-writes.md) | script | fixed |
| [unrelated-lock-hides-a-dead-writer](unrelated-lock-hides-a-dead-writer.md) | new | fixed |
| [vouch-erases-the-backups-objects](vouch-erases-the-backups-objects.md) | new | fixed; from level 5 on |
| [vouch-wipes-the-current-disk](vouch-wipes-the-current-disk.md) | script | fixed |
| [vouched-shard-forgets-limits](vouched-shard-forgets-limits.md) | new | fixed |
| [vouched-stripe-keeps-the-old-mode](vouched-stripe-keeps-the-old-mode.md) | new | fixed; from the repair on |
| [write-only-rank-misses-a-dead-rank](write-only-rank-misses-a-dead-rank.md) | new | fixed; from level 5 on |
| [written-off-replica-is-erased](written-off-replica-is-erased.md) | new | fixed |
| [wrong-wall-clock-drops-kept-files](wrong-wall-clock-drops-kept-files.md) | new | fixed; from level 5 on |
| [starved-daemon-ends-a-fence](starved-daemon-ends-a-fence.md) | new | fixed in 0.6 |
| [undelete-passes-sandbox](undelete-passes-sandbox.md) | new | fixed in 0.6 |

### Rank 2

A wrong answer.

| bug | source | state |
|---|---|---|
| [feed-tools-answer-wrongly](feed-tools-answer-wrongly.md) | new | fixed in 0.6 |
| [evicted-crowd-gets-estale](evicted-crowd-gets-estale.md) | new | fixed in 0.6 |
| [later-files-spoil-a-backup](later-files-spoil-a-backup.md) | new | fixed in 0.6 |
| [batch-append-misses-the-end](batch-append-misses-the-end.md) | new | fixed in 0.6 |
| [empty-chown](empty-chown-is-not-refused.md) | list | fixed in 0.6 |
| [follower-reads-zeros](follower-reads-zeros.md) | new | fixed in 0.6 |
| [getcwd-old-path](getcwd-old-path.md) | list | fixed for a failover; a silent node is [another bug](open.md#names-and-directories) |
| [killed-program-creates-later](killed-program-creates-later.md) | new | fixed |
| [mapped-load-is-torn](mapped-load-is-torn.md) | list | no bug |
| [old-library-shows-rdev](../after-release-0.4.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [preloaded-private-name](preloaded-private-name.md) | list | fixed |
| [sendfile-gives-zeros-beside-appends](sendfile-gives-zeros-beside-appends.md) | new | fixed; its page names a case that is left |
| [second-copy-stops-short](second-copy-stops-short.md) | new | fixed in 0.6 |
| [start-lets-a-writer-in](start-lets-a-writer-in.md) | new | fixed |
| [stepped-clocks-backdate-a-write](stepped-clocks-backdate-a-write.md) | new | fixed in 0.6 |
| [times-change-at-commit](times-change-at-commit.md) | list | fixed in 0.6; no bug for stores |
| [undelete-prefers-a-live-directorys-older-file](undelete-prefers-a-live-directorys-older-file.md) | new | fixed in 0.6 |
| [added-shards-are-not-asked](added-shards-are-not-asked.md) | new | fixed in 0.6 |
| [batch-appends-are-torn](batch-appends-are-torn.md) | new | fixed |
| [closed-lock-waits-for-a-bystander](closed-lock-waits-for-a-bystander.md) | new | fixed |
| [contained-daemon-tears-appends](contained-daemon-tears-appends.md) | new | fixed |
| [earlier-file-outlasts-the-latest](earlier-file-outlasts-the-latest.md) | new | fixed; from level 5 on |
| [find-takes-minutes-for-megadays](find-takes-minutes-for-megadays.md) | script | fixed |
| [gateway-listing-skips-names](gateway-listing-skips-names.md) | new | fixed |
| [getcwd-beyond-2048-watches](getcwd-beyond-2048-watches.md) | list | no bug |
| [getcwd-old-after-failover](getcwd-old-after-failover.md) | list | fixed |
| [library-writer-does-not-announce](library-writer-does-not-announce.md) | list | fixed |
| [linked-kept-file-holds-the-room](linked-kept-file-holds-the-room.md) | new | fixed |
| [listing-fails-in-32-bit-programs](listing-fails-in-32-bit-programs.md) | new | fixed in 0.6 |
| [lock-file-misses-a-write](lock-file-misses-a-write.md) | script | fixed |
| [lock-file-misses-an-untouched-mapping](lock-file-misses-an-untouched-mapping.md) | new | fixed |
| [lock-file-misses-stores](lock-file-misses-stores.md) | script | fixed |
| [mapped-lock-is-given-twice](mapped-lock-is-given-twice.md) | script | fixed |
| [mapping-past-2-gib-dies](mapping-past-2-gib-dies.md) | script | fixed |
| [mount-helper-ignores-options](mount-helper-ignores-options.md) | list | fixed |
| [mtime-late-in-failover](mtime-late-in-failover.md) | list | fixed; its page names a case that is left |
| [narrowing-drops-buffered-writes](narrowing-drops-buffered-writes.md) | new | fixed |
| [noappend-at-an-old-size](noappend-at-an-old-size.md) | new | fixed; its page names a case that is left |
| [orphan-slips-through-the-count](orphan-slips-through-the-count.md) | new | fixed in 0.6 |
| [orphan-that-reopens-is-not-fenced](orphan-that-reopens-is-not-fenced.md) | new | fixed |
| [orphan-with-a-handle-is-not-fenced](orphan-with-a-handle-is-not-fenced.md) | new | fixed |
| [preloaded-copy-misses-saved-bytes](preloaded-copy-misses-saved-bytes.md) | script | fixed |
| [preloaded-sendfile-copies-old-bytes](preloaded-sendfile-copies-old-bytes.md) | script | fixed |
| [project-r-misses-renamed-trees](project-r-misses-renamed-trees.md) | new | fixed; its page names a case that is left |
| [racing-create-leaves-old-pages](racing-create-leaves-old-pages.md) | script | fixed |
| [remount-misses-a-lost-lock](remount-misses-a-lost-lock.md) | new | fixed in 0.6 |
| [repair-drops-paths-untold](repair-drops-paths-untold.md) | new | fixed |
| [repaired-file-reads-zeros](repaired-file-reads-zeros.md) | new | fixed |
| [repaired-file-zeros](repaired-file-zeros.md) | list | fixed |
| [restart-beside-full-disks-gives-enospc](restart-beside-full-disks-gives-enospc.md) | script | fixed |
| [restart-ends-the-wait-for-room](restart-ends-the-wait-for-room.md) | script | fixed |
| [restart-makes-a-spill-enospc](restart-makes-a-spill-enospc.md) | script | fixed |
| [restarted-writer-fails-for-its-predecessor](restarted-writer-fails-for-its-predecessor.md) | new | fixed |
| [restored-kept-file-is-damaged-unseen](restored-kept-file-is-damaged-unseen.md) | script | fixed |
| [scan-counts-a-renamed-file-twice](scan-counts-a-renamed-file-twice.md) | new | fixed |
| [scan-misses-a-replaced-file](scan-misses-a-replaced-file.md) | script | fixed |
| [scan-misses-renamed-name](scan-misses-renamed-name.md) | list | fixed; its page names a case that is left |
| [scan-shows-confined-root-all](scan-shows-confined-root-all.md) | script | fixed |
| [sendfile-bytes-past-the-end](sendfile-bytes-past-the-end.md) | list | no bug |
| [sendfile-short-in-own-resize](sendfile-short-in-own-resize.md) | list | fixed |
| [short-ring-read-is-torn](short-ring-read-is-torn.md) | script | fixed |
| [small-requests-tear-writes](small-requests-tear-writes.md) | new | fixed in 0.6 |
| [stale-mode-detached](stale-mode-detached.md) | list | fixed in 0.6 |
| [stale-pages-beside-evicted-holder](stale-pages-beside-evicted-holder.md) | list | fixed |
| [stat-mixes-two-instants](stat-mixes-two-instants.md) | list | fixed; its page names a case that is left |
| [sticky-create-gives-estale](sticky-create-gives-estale.md) | new | fixed |
| [unclosed-flock-leaves-stores-behind](unclosed-flock-leaves-stores-behind.md) | new | fixed |
| [undelete-after-a-vouch](undelete-after-a-vouch.md) | new | fixed |
| [undelete-brings-back-zeros](undelete-brings-back-zeros.md) | script | fixed; its script can no longer stage the case |
| [undelete-forgets-a-restored-directory](undelete-forgets-a-restored-directory.md) | script | fixed; from level 5 on |
| [undelete-of-a-remade-tree-goes-by-clocks](undelete-of-a-remade-tree-goes-by-clocks.md) | new | fixed; from level 5 on |
| [undelete-picks-an-older-file](undelete-picks-an-older-file.md) | script | fixed; from level 5 on |
| [unread-retention-is-told-as-zero](unread-retention-is-told-as-zero.md) | new | fixed |
| [untouched-mapping-passes-on-no-stores](untouched-mapping-passes-on-no-stores.md) | new | fixed, at level 5 |
| [wide-objects-do-not-spill](wide-objects-do-not-spill.md) | script | fixed |
| [writable-open-copies-nothing](writable-open-copies-nothing.md) | script | fixed |
| [waiting-rmdir-detaches-mounts](waiting-rmdir-detaches-mounts.md) | new | fixed in 0.6 |
| [slow-scan-counts-a-file-twice](slow-scan-counts-a-file-twice.md) | new | no bug |

### Rank 3

A crash, a hang, or a stall beyond a promise.

| bug | source | state |
|---|---|---|
| [killed-crowd-goes-one-by-one](killed-crowd-goes-one-by-one.md) | new | fixed in 0.6 |
| [limited-writes-take-their-users-memory](limited-writes-take-their-users-memory.md) | new | fixed in 0.6 |
| [even-disks-stood-down](even-disks-stood-down.md) | list | fixed in 0.6 |
| [resting-follower-frees-replaced-objects](resting-follower-frees-replaced-objects.md) | new | fixed in 0.6 |
| [good-restore-aborts-at-exit](good-restore-aborts-at-exit.md) | new | fixed in 0.6 |
| [early-create-outlives-its-program](early-create-outlives-its-program.md) | new | fixed in 0.6 |
| [watch-waits-for-a-fifo](watch-waits-for-a-fifo.md) | new | fixed in 0.6 |
| [creates-go-one-at-a-time](creates-go-one-at-a-time.md) | new | fixed in 0.6 |
| [crowd-overfills-a-delegation](crowd-overfills-a-delegation.md) | new | fixed in 0.6 |
| [each-lock-looks-at-every-holder](each-lock-looks-at-every-holder.md) | new | fixed in 0.6 |
| [late-rename](late-rename.md) | list | fixed in 0.6; a killed program is let go |
| [rename-lands-after-eviction](rename-lands-after-eviction.md) | list | fixed in 0.6; likewise |
| [preload-keeps-the-fence-up](preload-keeps-the-fence-up.md) | new | fixed in 0.6 |
| [contained-daemon-misses-deadlocks](contained-daemon-misses-deadlocks.md) | new | fixed in 0.6 |
| [full-pool-stalls-beside-a-down-server](full-pool-stalls-beside-a-down-server.md) | new | fixed in 0.6 |
| [execute-bit-makes-a-mapper](execute-bit-makes-a-mapper.md) | new | fixed, and in no release |
| [contained-daemon-keeps-closed-flocks](contained-daemon-keeps-closed-flocks.md) | new | fixed |
| [dead-pool-stops-the-other](dead-pool-stops-the-other.md) | script | fixed |
| [dead-rack-passes-for-healthy](dead-rack-passes-for-healthy.md) | list | fixed |
| [death-stalls-mappers](death-stalls-mappers.md) | new | fixed |
| [descriptor-limit-abort](descriptor-limit-abort.md) | list | fixed |
| [drain-crowds-shards-into-a-domain](drain-crowds-shards-into-a-domain.md) | script | fixed |
| [drained-servers-stop-evictions](drained-servers-stop-evictions.md) | new | fixed |
| [endless-drain](endless-drain.md) | list | fixed; from level 5 on |
| [exec-hangs-the-mount](exec-hangs-the-mount.md) | new | fixed; it has no test |
| [five-replicas-crowd-a-domain](five-replicas-crowd-a-domain.md) | script | fixed |
| [fsck-hangs-after-restore](fsck-hangs-after-restore.md) | script | fixed |
| [hung-metadata-disk-is-never-replaced](hung-metadata-disk-is-never-replaced.md) | script | fixed |
| [known-late-server-stops-restored-managers](known-late-server-stops-restored-managers.md) | new | fixed |
| [late-server-stops-restored-managers](late-server-stops-restored-managers.md) | script | fixed |
| [leads-go-to-a-cut-off-server](leads-go-to-a-cut-off-server.md) | new | fixed |
| [level-5-holds-replaced-objects](level-5-holds-replaced-objects.md) | new | fixed in 0.6; no release had it |
| [link-retries-unbounded](link-retries-unbounded.md) | list | fixed |
| [lock-waits-for-a-strangers-writer](lock-waits-for-a-strangers-writer.md) | new | fixed |
| [missed-move-waits-for-ever](missed-move-waits-for-ever.md) | list | fixed |
| [narrowing-stops-rebuilds](narrowing-stops-rebuilds.md) | new | fixed |
| [new-directories-go-to-a-stopped-shard](new-directories-go-to-a-stopped-shard.md) | new | fixed |
| [one-full-heir-stops-a-rebuild](one-full-heir-stops-a-rebuild.md) | script | fixed |
| [outsider-calls-after-append](outsider-calls-after-append.md) | new | fixed in 0.6 |
| [repair-cannot-open-a-shard](repair-cannot-open-a-shard.md) | new | fixed in 0.6; no release had it |
| [repair-of-many-files-kills-servers](repair-of-many-files-kills-servers.md) | script | fixed |
| [repair-spares-nameless](repair-spares-nameless.md) | list | fixed; from level 5 on |
| [dead-writers-waits-add-up](dead-writers-waits-add-up.md) | list | no bug |
| [open-waits-behind-a-fault](open-waits-behind-a-fault.md) | new | no bug |
| [repeated-pauses-slow-failover](repeated-pauses-slow-failover.md) | list | no bug |
| [replaced-disk-wedges-narrowing](replaced-disk-wedges-narrowing.md) | new | fixed |
| [restarted-object-servers-lack-detour](restarted-object-servers-lack-detour.md) | list | fixed |
| [resting-pool-stops-rebuilds](resting-pool-stops-rebuilds.md) | new | fixed |
| [retired-holder](retired-holder.md) | new | fixed |
| [seat-on-full-server](seat-on-full-server.md) | list | fixed |
| [shared-disk-stops-rewrites](shared-disk-stops-rewrites.md) | new | fixed |
| [start-without-marks-stops-the-cluster](start-without-marks-stops-the-cluster.md) | new | fixed |
| [stuck-lookups-hold-up-others](stuck-lookups-hold-up-others.md) | new | fixed in 0.6 |
| [touched-file-hangs-the-mount](touched-file-hangs-the-mount.md) | new | fixed |
| [two-gray-servers-stop-five-replicas](two-gray-servers-stop-five-replicas.md) | new | fixed |
| [unseen-write-waits-per-mib](unseen-write-waits-per-mib.md) | list | fixed |
| [write-only-open-waits-for-a-stuck-writer](write-only-open-waits-for-a-stuck-writer.md) | new | fixed; its cause was taken out |

### Rank 4

A wrong error, or another broken promise.

| bug | source | state |
|---|---|---|
| [watcher-misses-an-unlink](watcher-misses-an-unlink.md) | new | fixed in 0.6 |
| [descriptors-pass-a-limit](descriptors-pass-a-limit.md) | new | fixed in 0.6 |
| [old-du-fails-on-a-new-mount](old-du-fails-on-a-new-mount.md) | new | fixed in 0.6 |
| [conversion-makes-room-short](conversion-makes-room-short.md) | new | fixed in 0.6 |
| [new-powers-give-estale](new-powers-give-estale.md) | new | fixed in 0.6, but for two small differences from ext4 |
| [start-discards-a-mappers-stores](start-discards-a-mappers-stores.md) | list | fixed in 0.6 |
| [sweeps-copy-what-snapshots-keep](sweeps-copy-what-snapshots-keep.md) | new | fixed in 0.6 |
| [backup-stalls-the-upgrade](backup-stalls-the-upgrade.md) | new | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [bystander-fenced](bystander-fenced.md) | list | fixed in 0.6 |
| [contained-daemon-fails-later-syncs](contained-daemon-fails-later-syncs.md) | new | fixed in 0.6 |
| [ended-grace-refuses-only-the-close](ended-grace-refuses-only-the-close.md) | new | fixed in 0.6 |
| [idle-descriptor-fails-later-mappings](idle-descriptor-fails-later-mappings.md) | new | refused in 0.6 |
| [innocent-stores-fail](innocent-stores-fail.md) | list | refused in 0.6 |
| [old-manager-drops-pool-server](../pools.md) | list | gone; release 0.6 serves no level below 5, and no mount before 0.5 |
| [one-full-disk-stops-rewrites](one-full-disk-stops-rewrites.md) | new | fixed in 0.6 |
| [opath-alias](opath-alias.md) | list | fixed in 0.6 |
| [preloaded-create-fails](preloaded-create-fails-after-effect.md) | list | fixed |
| [remount-fences-a-mere-mapper](remount-fences-a-mere-mapper.md) | new | gone in 0.6 |
| [two-restarts-fail-a-waiting-write](two-restarts-fail-a-waiting-write.md) | new | fixed in 0.6; from level 6 on |
| [aio-batch-over-many-files](aio-batch-over-many-files.md) | new | fixed |
| [backlog-enomem](backlog-enomem.md) | list | no bug |
| [bystander-with-many-files](bystander-with-many-files.md) | new | fixed in 0.6 |
| [census-reaps-held-file](census-reaps-held-file.md) | list | fixed |
| [confined-root-undeletes-all](confined-root-undeletes-all.md) | new | fixed |
| [copied-cluster-shares-marks](copied-cluster-shares-marks.md) | list | fixed |
| [drain-asks-to-delete-files](drain-asks-to-delete-files.md) | new | fixed |
| [drain-fills-the-other-disks](drain-fills-the-other-disks.md) | script | fixed |
| [drain-waits-for-a-gone-server](drain-waits-for-a-gone-server.md) | new | fixed |
| [dry-run-lists-an-immutable-file](dry-run-lists-an-immutable-file.md) | new | fixed |
| [exclusive-tmpfile-can-be-linked](exclusive-tmpfile-can-be-linked.md) | script | fixed; from level 5 on |
| [fallocate-leaves-setuid](fallocate-leaves-setuid.md) | script | fixed |
| [fresh-program-is-busy](fresh-program-is-busy.md) | new | fixed |
| [fsck-counts-missing-under-overload](fsck-counts-missing-under-overload.md) | new | fixed |
| [fsck-fails-beside-chmod](fsck-fails-beside-chmod.md) | new | fixed |
| [fsck-misses-moving-orphans](fsck-misses-moving-orphans.md) | new | fixed |
| [full-leaver-stops-its-drain](full-leaver-stops-its-drain.md) | new | fixed |
| [grace-outlasts-a-clean-up](grace-outlasts-a-clean-up.md) | script | fixed; from level 5 on |
| [harmless-drain-refused](harmless-drain-refused.md) | list | no bug |
| [healthy-misses-a-copy](healthy-misses-a-copy.md) | list | fixed |
| [judge-asks-the-wrong-shard](judge-asks-the-wrong-shard.md) | new | fixed |
| [judge-favours-holes](judge-favours-holes.md) | new | fixed |
| [starved-actors-pass-for-hung](starved-actors-pass-for-hung.md) | new | fixed in 0.6 |
| [killed-purge](killed-purge.md) | new | fixed |
| [launch-bench-overcounts](launch-bench-overcounts.md) | list | fixed |
| [merging-lock-gives-enolck](merging-lock-gives-enolck.md) | new | fixed |
| [metadata-drain-waits-for-ever](metadata-drain-waits-for-ever.md) | new | fixed |
| [migrate-through-read-only-bind](migrate-through-read-only-bind.md) | list | fixed |
| [mount-misses-a-new-pool](mount-misses-a-new-pool.md) | new | fixed |
| [narrowing-drain-fills-the-disks](narrowing-drain-fills-the-disks.md) | new | fixed |
| [new-manager-denies-the-backup](new-manager-denies-the-backup.md) | new | fixed |
| [noatime-read-moves-atime](noatime-read-moves-atime.md) | script | fixed |
| [old-backup-cannot-be-repaired](old-backup-cannot-be-repaired.md) | new | fixed; in the manual only |
| [one-stripe-does-not-stay](one-stripe-does-not-stay.md) | script | fixed |
| [crossing-moves-wait-twice](crossing-moves-wait-twice.md) | script | fixed |
| [removed-directory-changes-on-one-node](removed-directory-changes-on-one-node.md) | list | fixed |
| [own-rmdir-is-called-back](own-rmdir-is-called-back.md) | new | fixed |
| [pack-seeds-have-no-margin](pack-seeds-have-no-margin.md) | new | fixed |
| [late-quota](late-quota.md) | list | no bug |
| [open-waits-beside-a-readers-mapping](open-waits-beside-a-readers-mapping.md) | new | no bug |
| [pinned-rows-unbounded](pinned-rows-unbounded.md) | list | no bug |
| [pool-cannot-be-removed](pool-cannot-be-removed.md) | list | fixed |
| [preloaded-retry-fails-for-a-reported-loss](preloaded-retry-fails-for-a-reported-loss.md) | new | fixed |
| [preloaded-unlink-leaves-the-name-in-proc](preloaded-unlink-leaves-the-name-in-proc.md) | script | fixed |
| [project-stops-at-an-immutable-file](project-stops-at-an-immutable-file.md) | new | fixed |
| [purge-record-ends-in-half-a-line](purge-record-ends-in-half-a-line.md) | new | fixed |
| [purge-spares-hard-links](purge-spares-hard-links.md) | new | fixed; from level 5 on |
| [record-says-removed-files-stay](record-says-removed-files-stay.md) | new | fixed |
| [refused-start-fails-a-write](refused-start-fails-a-write.md) | list | fixed |
| [remount-says-writable](remount-says-writable.md) | list | fixed |
| [replaced-damage-counts-for-ever](replaced-damage-counts-for-ever.md) | new | fixed |
| [replaced-metadata-server-wakes](replaced-metadata-server-wakes.md) | new | no bug |
| [restart-forgets-kept-log](restart-forgets-kept-log.md) | list | fixed |
| [restore-leaves-objects-for-ever](restore-leaves-objects-for-ever.md) | script | fixed |
| [rm-ignores-a-slash](rm-ignores-a-slash.md) | new | fixed |
| [rollback-panics-on-old-disk](rollback-panics-on-old-disk.md) | list | no bug |
| [rotten-holders-keep-each-other-trying](rotten-holders-keep-each-other-trying.md) | new | fixed |
| [rotten-manifest-stays-unhealthy](rotten-manifest-stays-unhealthy.md) | list | fixed |
| [scans-run-out-of-memory](scans-run-out-of-memory.md) | new | fixed |
| [scattered-file-cannot-migrate](scattered-file-cannot-migrate.md) | script | fixed |
| [second-restore-stops-the-managers](second-restore-stops-the-managers.md) | script | fixed |
| [setdirstripe-wrong-reason](setdirstripe-wrong-reason.md) | list | fixed |
| [setstripe-drops-the-first-pool](setstripe-drops-the-first-pool.md) | new | fixed in 0.6 |
| [shoal-stat-crashes-on-null](shoal-stat-crashes-on-null.md) | new | fixed |
| [sixth-server-spoils-the-backup](sixth-server-spoils-the-backup.md) | new | fixed |
| [sticky-bit-stale](sticky-bit-stale.md) | list | fixed |
| [stopped-purge-leaves-no-record](stopped-purge-leaves-no-record.md) | new | fixed |
| [stopping-daemon-panics](stopping-daemon-panics.md) | list | fixed |
| [tools-fail-between-releases](tools-fail-between-releases.md) | new | fixed |
| [undelete-denies-an-owners-files](undelete-denies-an-owners-files.md) | script | fixed |
| [undelete-never-ends-a-large-tree](undelete-never-ends-a-large-tree.md) | script | fixed |
| [undelete-passes-a-new-limit](undelete-passes-a-new-limit.md) | new | fixed |
| [covered-mount-refuses-locks](covered-mount-refuses-locks.md) | new | fixed in 0.6 |
| [grown-loop-file-refuses-a-write](grown-loop-file-refuses-a-write.md) | new | fixed in 0.6 |
| [waiting-rename-is-stale](waiting-rename-is-stale.md) | new | fixed in 0.6 |

### Weak tests

A reader of the history of release 0.4 (a model) also listed tests that hid a bug, or could fail by chance. Those that are still weak are [with the open bugs](open.md#weak-tests). The limits that this reader found in the documents, in place of cures, count as bugs.

| test, or the commit that changed it | state |
|---|---|
| 637538e3: the judge excused a refused free `flock` | [fixed](silent-delegate-holds-free-locks.md) |
| dc6ad6d2: the repair's test no longer drained | fixed in c693b071 |
| 813c1adf: no test of `getcwd` across a change of leader | fixed, and so is [its bug](getcwd-old-path.md) |
| 9034213f: a test accepted `ESTALE` from a create | fixed; it is [an expected failure](create-meets-symlink.md) |
| 2480f821: a test waits up to 60 s for `getcwd` | fixed; it [requires the answer at once](getcwd-late-after-an-exchange.md) |
| 690e1386: `evict` in `posix/eviction.rs` has the mount learn of its eviction, so no story shows what a mount does just after it wakes | fixed in 0.6: that step has gone. A mount doubts its session only after a pause of 20 s, and `shoal evict` needs none. So a write just after the wake can be buffered, as P35 allows. The one test that required `EIO` from such a write now has its mount hear of the eviction first |
| 31536981: the judge of shared files excused an eviction that only the file's shard had made | [fixed in 0.6](judge-asks-the-wrong-shard.md) |
| b93f4075: the test of a take-over had no delegated lock | [fixed in 0.6](fsync-hides-a-dead-delegate.md) |
| 0a27327b: slack in a count of redirects | no bug |
| Counts of requests that included renewals, in `library`, `like_mount`, `preload` and `posix::users` | [fixed](flaky-request-counts.md), but `the_servers_count_the_same_requests_as_from_a_real_mount` has failed again, which is [open](open.md#tests) |
| A test of growth needed certain groups to move | [fixed](growth-test-moves-too-little.md) |
| Trials that repeat without bound on a slow machine | [fixed](test-run-hangs.md); a cluster's watchdog ends and names them |

## Bugs from release 0.2 to release 0.4

These pages go by an earlier scale of three ranks, and the states are those of release 0.4. What they left open is listed above, or [with the open bugs](open.md).

### Earlier rank 1

Loses saved data, stops the cluster or a node for good, or lets a user in, in ordinary use or after one slip.

| bug | breaks | state |
|---|---|---|
| [A server's open files grew with its age](table-files-outgrow-the-limit.md) | P11, P54 | fixed |
| [A failed asynchronous write cut off what other nodes had saved](failed-asynchronous-write-truncates.md) | P13, P27 | fixed |
| [A server trusted the page cache after a failed sync](failed-sync-is-trusted.md) | P13 | fixed |
| [A mapping's first store was patched over, and loads saw writes in pieces](first-store-is-patched-over.md) | P33, P34 | fixed |
| [A truncation dropped the stores of its own mount's mapping](own-cut-drops-stores.md) | P32, P33 | fixed |
| [A paused metadata server lost stores between sound mounts](paused-server-loses-a-store.md) | P11, P34 | fixed |
| [A read or an `MPI_Put` into a shared mapping lost its bytes](read-into-mapping.md) | P5, P32 | fixed |
| [A file that was mapped again missed writes](remapped-file-misses-writes.md) | P27, P34 | fixed |
| [A store was not seen where it equalled an old page](store-equal-to-an-old-page.md) | P11, P27, P34 | fixed |
| [Three calls passed over a mapping's stores](stores-left-behind.md) | P33, P34 | fixed |
| [`syncfs` succeeded after writes had been lost](syncfs-passes-over-a-loss.md) | P5 | fixed |
| [A mount that stopped dropped what it had not committed](umount-drops-mapped-stores.md) | P5, P13 | fixed |
| [Added disks put two fragments of an old object in one host](added-disks-crowd-a-domain.md) | P13, P61, P70 | fixed |
| [Servers that started before their disks were mounted had every object erased](bare-mount-points.md) | P13, P69 | fixed |
| [Object servers without their disks took new objects, which the disks then hid](bare-object-servers-take-objects.md) | P6, P13 | fixed |
| [Before Linux 6.6 a synced write was stored as zeros](cached-write-stores-zeros.md) | P5, P27 | fixed |
| [A checkpoint onto nearly full metadata disks wedged them for good](checkpoint-wedges-full-disks.md) | P67 | fixed |
| [`close` succeeded though a quota had refused stores through a mapping](close-hides-refused-stores.md) | P5, P35 | fixed |
| [Deleting small files filled the object servers' disks](deleting-fills-the-disks.md) | P67, P68 | fixed |
| [A drain gave up a paused server that had the only copies](drain-forgets-only-copies.md) | P13, P70 | fixed |
| [After a refused commit, reads gave the older file and no error](failed-write-reads-old.md) | P28, P35 | fixed |
| [A process that had lost its lock could still store through a mapping](fenced-process-maps.md) | P45 | fixed |
| [After a disk was forgotten or a third host added, one host's loss took new files](forgotten-disk-halves-parity.md) | P13, P61, P70 | fixed |
| [An empty manager carried Raft's messages between two file systems](formations-meet-by-detour.md) | P13, P69 | fixed |
| [`fsync`, `close` and an unlock did nothing through a descriptor that lay idle across an eviction](fsync-after-eviction.md) | P5, P43, P44 | fixed |
| [A server on an old, half-full disk filled it and never caught up](half-full-disk-never-catches-up.md) | P12 | fixed |
| [One hung disk hung closes with no limit](hung-disk-hangs-closes.md) | P7, P11 | fixed |
| [After an accepted loss, a shard gave out inode numbers again](ids-repeat-after-a-vouch.md) | P2, P13 | fixed |
| [A mount with `kernel_cache` wrote from old pages](kernel-cache-ignores-locks.md) | P13, P42 | fixed |
| [`shoal local` used a folder that a stranger had prepared](local-up-in-a-strangers-directory.md) | P50 | fixed |
| [Managers and shards that went back together served the past](managers-and-shards-go-back-together.md) | P12, P13 | fixed |
| [Managers that had gone back gave out a live session's number](managers-forget-sessions.md) | P5, P12 | fixed |
| [Mappings lost synced stores under a lock](mapping-under-lock.md) | P13, P37, P42 | fixed |
| [A write-back undid another client's bytes in its page](mappings-share-a-page.md) | P13, P34 | fixed |
| [Two writes on one mount were stored mixed](mixed-writes-one-mount.md) | P32, P39 | fixed |
| [A preloaded create through a moving symlink opened another file](preloaded-create-through-symlink.md) | P13, P58 | fixed |
| [`shoal project -r` left its tree](project-r-follows-a-symlink.md) | P57 | fixed |
| [A purge took files that were being read](purge-takes-file-in-daily-use.md) | P13, P72 | fixed |
| [A remount dropped `nosuid` and `nodev`](remount-drops-nosuid.md) | P52 | fixed |
| [Replacing a dead metadata server filled the others' disks](replacement-fills-the-disks.md) | P62, P67 | fixed |
| [`shoal rm -r` removed trees other than its own](rm-r-leaves-its-tree.md) | P13, P72 | fixed |
| [User 0 without capabilities was root to the daemon](root-without-capabilities.md) | P50, P53 | fixed |
| [`SEEK_DATA` ran for hours after a refused write](seek-crawls-after-lost-write.md) | P53 | fixed |
| [Anybody on a server could read everybody's files](server-files-are-public.md) | P50 | fixed |
| [A synchronous write that was cut short reported bytes that were not saved](short-synchronous-write-is-not-saved.md) | P13 | fixed |
| [Silent or cut-off clients held up every other job's closes](silent-clients-hold-the-credit.md) | P7, P16, P48, P74 | fixed |
| [A slow read made a server throw a sound log away](slow-read-discards-log.md) | P11, P13, P60 | fixed |
| [Before Linux 6.6 a store undid a synced write](store-undoes-a-cached-write.md) | P32, P34 | fixed |
| [A read showed half of a write](torn-cached-read.md) | P37, P39 | fixed |
| [A reader and a truncation hung past `SIGKILL`](truncation-hangs-for-good.md) | P7, P11 | fixed |
| [Two empty members elected a third that was behind](two-empty-disks.md) | P12, P13 | fixed |
| [Two nearly full quotas stalled creates](two-quotas-livelock.md) | P7, P56 | fixed |
| [Before Linux 6.6 a write and a page fault hung past `SIGKILL`](write-after-a-cut-hangs.md) | P7 | fixed |
| [Readers found zeros that nobody wrote](zeros-in-a-cut-log.md) | P40 | fixed |

### Earlier rank 2

Any other lost data, wrong answer, hang, crash or hole that has a plain cure.

| bug | breaks | state |
|---|---|---|
| [Two mappings of one file were different memory](hard-link-mappings.md) | P32, P34 | **partly fixed** |
| [A read of over 1 MiB could mix two writes](long-read-is-torn.md) | P39 | **partly fixed** |
| [A reader on another node never saw new bytes](reader-never-sees-more.md) | P30, P36 | **partly fixed** |
| [A removed member was elected by a vote that its giver had forgotten](removed-member-wins-a-term.md) | P12, P13 | fixed |
| [A directory that was moved out of a busy parent gave `ESTALE`](busy-parent-makes-a-move-stale.md) | P22 | fixed |
| [A census reaped a file that a client had open from before its eviction](census-misses-a-new-session.md) | P23 | fixed |
| [A `close` moved the modification time](close-moves-mtime.md) | P79 | fixed |
| [A first `sendfile` beside its own node's truncation gave zeros](first-sendfile-gives-zeros.md) | P40 | fixed |
| [A long write stalled beside a short write and an unlock](long-write-waits-for-an-unlock.md) | P32 | fixed |
| [Waiting writes held the memory that a long write needed](long-writes-run-out-of-room.md) | P39 | fixed |
| [`mmap` beside another thread's write hung for good](mmap-beside-a-write-hangs.md) | P32 | fixed |
| [Object servers on old disks took new objects while the managers were away](old-object-disks-without-managers.md) | P6, P13 | fixed |
| [A paused client stalled another user's checkpoint near its quota](paused-bystander-stalls-a-quota.md) | P16, P48 | fixed |
| [Another node could overwrite a running program](running-program-is-overwritten.md) | P78 | fixed |
| [The self-test refused a sound machine](self-test-meets-a-page-fault.md) |  | fixed |
| [No change moved a split directory's time once it was set ahead](split-directory-mtime.md) | P24 | fixed |
| [A `stat` missed synced bytes beside a truncation](stat-misses-growth.md) | P30 | fixed |
| [Two members on old disks elected a third that was behind](two-old-disks.md) | P12, P13 | fixed |
| [A write became zeros under a mapping of the last page](zeros-in-a-mapped-last-page.md) | P32, P34 | fixed |
| [One bad sector made a server restart for ever](bad-sector-restarts-for-ever.md) | P62, P66 | fixed |
| [A member without its table hid a move from one on an old disk](borrower-hides-a-move.md) | P13 | fixed |
| [A call that begins before its mount has heard of its eviction fails](call-before-eviction-is-heard.md) | P44 | fixed |
| [On Linux 6.1.176 a `chmod` and an `execve` hung past `SIGKILL`](chmod-beside-exec-hangs.md) | P7, P53 | fixed |
| [With no object server, closes failed in turns of 120 s](closes-give-up-in-turn.md) | P7 | fixed |
| [A compaction's late commit pointed a file at a lost object](compaction-slips-past-audit.md) | P6, P13, P70 | fixed |
| [A bad table and its copy outvoted the sound third](copied-table-outvotes.md) | P13, P66 | fixed |
| [With no object server, a write in a crowd waited twice its limit](crowded-writes-wait-twice.md) | P7 | fixed |
| [Damage that the file system itself reported made a server restart for ever](damaged-file-system-restarts-for-ever.md) | P62, P66 | fixed |
| [A full metadata disk stayed full with its rows deleted](deleted-rows-keep-their-room.md) | P67 | fixed |
| [`fstat` told of a name's next inode, and `stat` missed a name that was never absent](descriptor-follows-name.md) | P2, P19, P24 | fixed |
| [Before Linux 6.6 a direct read missed its own process's stores](direct-read-misses-stores.md) | P32 | fixed |
| [A manager's disk from release 0.2 joined a file system that was formed without it](earlier-managers-join-a-stranger.md) | P13, P69 | fixed |
| [An evicted holder's store was written through a newer descriptor](evicted-mapping-beside-a-new-one.md) | P47 | fixed |
| [A store into a mapping from before an eviction killed its program](evicted-mapping-gives-sigbus.md) | P47 | fixed |
| [After an eviction, a clean descriptor was checked against the file's mode again](eviction-checks-modes-again.md) | P44 | fixed |
| [A rename that a lost lock had failed landed later](fenced-rename-lands-later.md) | P11, P13 | fixed |
| [`shoal find` searched another directory than its own](find-leaves-its-mount.md) | P2 | fixed |
| [`shoal find -name '[^k]*'` printed the opposite set](find-negated-class.md) |  | fixed |
| [A flipped bit near the end of an older log file stopped the server](flipped-bit-in-sealed-log.md) | P66 | fixed |
| [A flipped bit in its index stopped an object server](flipped-index-stops-server.md) | P66 | fixed |
| [`shoal fsck` aborted just after `shoal server forget`](fsck-panics-after-forget.md) | P75 | fixed |
| [`fsync` through a writable descriptor left another mount's writes unsaved](fsync-leaves-other-mounts-writes.md) | P13 | fixed |
| [A member whose disk stayed full never learned of the deletions](full-member-gets-no-snapshot.md) | P62, P67 | fixed |
| [A user could shed a group on the preload socket](groups-shed-by-a-reused-id.md) | P50 | fixed |
| [A slip in the cluster file gave servers new ids](init-drops-ids.md) | P69 | fixed |
| [A shard whose lost table had the last copy waited for good, and named no way on](last-table-waits-for-good.md) | P12, P62 | fixed |
| [`link` gave `ESTALE` if its target's directory was replaced twice](link-is-stale.md) | P22 | fixed |
| [A node took a live directory for removed](live-directory-dead.md) | P2, P22 | fixed |
| [`shoal local` refused folders that no stranger had touched](local-refuses-open-folders.md) |  | fixed |
| [`shoal local` took a stranger's link for its own folder, if the link came and went](local-trusts-a-link-that-has-gone.md) | P50 | fixed |
| [`shoal local` trusted links that a stranger could have moved into an open folder](local-trusts-moved-links.md) | P50 | fixed |
| [With no object server, a large write took 120 s for each 24 MiB](long-writes-give-up-in-turn.md) | P7 | fixed |
| [A shard that had gone back passed its witness, by using the lost term again](lost-term-is-used-again.md) | P12, P13 | fixed |
| [One wrong read at a start cut acknowledged entries off the log](misread-cuts-the-log.md) | P13, P66 | fixed |
| [One missing file had sound ones deleted](missing-file-deletes-others.md) | P13, P69 | fixed |
| [A check went by the mode from before a `setfacl` and the list from after](mode-and-list-disagree.md) | P51 | fixed |
| [`mount -t shoal -o kernel_cache=N` mounted, and said that it had failed](mount-helper-fails-kernel-cache.md) | P59 | fixed |
| [`mount -t shoal` succeeded without mounting](mount-helper-false-success.md) | P59 | fixed |
| [Nobody found a manager that had moved](moved-manager-is-unheard.md) | P44, P63 | fixed |
| [A mount of a subdirectory gave `ESTALE` for every path once that was moved](moved-subdirectory-mount.md) | P22 | fixed |
| [Objects that the earlier build had crowded stayed so, and the cluster was healthy](old-objects-stay-crowded.md) | P13, P61, P70 | fixed |
| [One connection could fill a metadata server's memory](one-connection-fills-a-server.md) | P75, P76 | fixed |
| [While one server grew to six, files were saved with one copy](one-copy-while-growing.md) | P61 | fixed |
| [An `open` that spanned an eviction was refused, or gave a descriptor that failed](open-across-an-eviction.md) | P44 | fixed |
| [An `open` beside another client's close read what was older than its node's `stat`](open-keeps-an-older-version.md) | P30 | fixed |
| [A job that had outlived its script went on after their `flock` was lost](orphan-outlives-its-lock.md) | P45 | fixed |
| [A thread's first preloaded call deadlocked in a signal handler](preloaded-open-in-handler.md) | P58 | fixed |
| [A jump out of a preloaded open left its name behind](preloaded-open-left-by-longjmp.md) | P2, P58 | fixed |
| [A read could leave no trace for a purge](purge-misses-a-read.md) | P72 | fixed |
| [No purge reached below 64 levels](purge-passes-deep-files.md) | P72 | fixed |
| [Open, unlinked files counted for nothing](quota-dodged-by-unlinking.md) | P55 | fixed |
| [Writes were free while a truncation was reclaimed](quota-overshoot-after-truncation.md) | P55 | fixed |
| [A restarted quota master counted one shard](quota-overshot-after-restart.md) | P55 | fixed |
| [At a quota, a write waited for a file that an older mount had open](quota-waits-for-an-older-mount.md) | P56 | fixed |
| [One cut link stalled a shard for as long as it lasted](raft-takes-no-detour.md) | P7, P64 | fixed |
| [A read that an eviction overtook missed its own mount's committed write](read-misses-commit-at-eviction.md) | P30, P38 | fixed |
| [A read showed its mount's later write without another's earlier one](read-skips-earlier-write.md) | P27, P28 | fixed |
| [A reader passed over a live writer whose relay had died](reader-passes-a-live-writer.md) | P11, P30 | fixed |
| [A restart after a surge stranded log files](restart-leaks-log-files.md) | P67 | fixed |
| [After its daemon restarted, a job that had lost its lock wrote by path](restarted-mount-forgets-locks.md) | P11, P45 | fixed |
| [Putting a table back for one group deleted what the others had gained](restore-deletes-later-rows.md) | P13 | fixed |
| [Setuid outlived an empty `chown`, and a user's write through root's descriptor](setuid-outlives-a-change.md) | P52 | fixed |
| [A split directory's size and links were of no instant](split-directory-counts.md) | P2, P4 | fixed |
| [A squashed root read what the cache held](squashed-root-and-the-cache.md) | P52 | fixed |
| [A metadata server that started on a full disk left, and stayed away](start-on-a-full-disk.md) | P62, P67 | fixed |
| [A daemon that was told to stop unmounted its successor](stop-unmounts-its-successor.md) | P13, P59 | fixed |
| [A read across two large segments mixed two versions](torn-read-across-segments.md) | P39 | fixed |
| [One refused write made `truncate`, `chmod` and new descriptors fail](truncation-after-refused-write.md) | P56 | fixed |
| [After a loss of power, shards on old disks were elected before their witness](witness-loses-the-race.md) | P12, P13 | fixed |
| [A mount that one shard had evicted kept its locks for 30 s after it woke](woken-mount-keeps-lost-locks.md) | P43, P48 | fixed |
| [A write that waited behind a commit let a later one pass the quota](write-behind-commit-passes-quota.md) | P56 | fixed |
| [A user's waiting writes grew the daemon without bound](writers-bloat-the-daemon.md) | P53, P76 | fixed |

### Earlier rank 3

Rare and of little harm, or the kernel may allow no cure.

| bug | breaks | state |
|---|---|---|
| [Appends by `RWF_APPEND` overwrote each other, and a short `writev` tore](append-by-flag.md) | P27, P29 | **partly fixed** |
| [`fallocate` reserves no space](fallocate-reserves-nothing.md) |  | **partly fixed** |
| [Three mappers that resized one file waited for each other for two minutes](resizing-mappers-deadlock.md) | P48 | fixed |
| [A writer of several open files learned of its quota only at `close`](open-files-share-their-room.md) | P56 | **partly fixed** |
| [A busy node missed hints, and sent more requests](busy-node-misses-hints.md) | P14 | fixed |
| [`getcwd` missed a move if `/proc` hid the working directory](getcwd-hidden-from-proc.md) | P2 | fixed |
| [With pages of 64 KiB a long write would be taken for several](large-pages-tear-writes.md) | P10, P29, P39 | fixed |
| [`link` gave `ENOENT` while its own node replaced a source that has another name](link-beside-its-own-nodes-rename.md) | P2 | fixed |
| [Managers that have run on old disks make the right ones stop](old-managers-stop-the-right-ones.md) | P62 | fixed |
| [The digests of a mapped file had no bound](page-digests-grow.md) | P76 | fixed |
| [A preloaded create failed if the whole mount was shut in its midst](preloaded-create-in-a-shut-mount.md) | P58 | fixed |
| [The kernel checked a call by the mode from before a `chmod`](stale-mode-race.md) | P50 | fixed |
| [`syncfs` succeeded and saved nothing](stopped-mount-drops-writes-kill.md) | P5, P13 | fixed |
| [Any client could use the room that is kept for emptying packs](any-client-takes-the-last-room.md) | P67 | fixed |
| [The file in which writes wait grew for as long as any waited](backlog-file-grows.md) | P76 | fixed |
| [`link` could give `ESTALE` under a daemon that cannot read kernel stacks](blind-link-is-stale.md) | P22 | fixed |
| [A file that was overwritten all the time never got its parity](busy-files-stay-exposed.md) | P61 | fixed |
| [While the managers were away, a lock call gave up, and object servers could change nothing](challenge-holds-up-too-much.md) | P7 | fixed |
| [A late reply to a `chmod` dropped stores](chmod-drops-stores.md) | P34 | fixed |
| [A very deep working directory stalled its whole node](deep-working-directory-stalls-its-node.md) | P74 | fixed |
| [`drain --wait` waited for ever for a drain that could not end](drain-waits-for-ever.md) |  | fixed |
| [An empty manager held a level's entries before its pledge](entries-before-pledge.md) | P71 | fixed |
| [An exclusive create of an old name gave `EROFS` on a read-only mount](exclusive-create-says-read-only.md) | P24 | fixed |
| [`getcwd` missed the move of a forgotten directory's new parent](getcwd-misses-a-forgotten-directorys-parent.md) | P2 | fixed |
| [`getcwd` missed the move of a directory's new parent](getcwd-misses-a-second-move.md) | P2 | fixed |
| [`getcwd` missed a rename by its own mount](getcwd-misses-its-own-rename.md) | P2 | fixed |
| [A sparse pack was never emptied if its files had grown](grown-files-stay-in-their-pack.md) | P67 | fixed |
| [At a quota's limit, a file that was held and not open went early](held-file-goes-for-a-quota.md) | P23 | fixed |
| [A file that was held just before level 3 was switched on went early at a quota](hold-before-level-3.md) | P23 | fixed |
| [The simulator's judge failed a lock that was told of a refused write](judge-blames-a-told-lock.md) |  | fixed |
| [The simulator's judge refused readers that had passed over an append](judge-refuses-a-stalled-append.md) |  | fixed |
| [The simulator's judge searched for many minutes through histories that were right](judge-searches-for-ever.md) |  | fixed |
| [An evicted holder's change landed after a node that took no lock had looked](late-change-beside-a-third-node.md) | P46 | fixed |
| [A very long `--wait` panicked](long-wait-panics.md) |  | fixed |
| [Near a quota, long writes were taken beyond the limit and dropped at their close](long-write-loses-its-room.md) | P56 | fixed |
| [`mount` took a `single_user` mount for one with limits](mount-helper-takes-single-user.md) | P59 | fixed |
| [A new shard knew of no limit at first](new-shard-has-no-limits.md) | P55 | fixed |
| [A paused mount held a writer up for a second in each mapped file](paused-mapper-costs-a-second-a-file.md) | P48 | fixed |
| [Listings could keep any amount of a metadata server's memory](pins-keep-memory.md) | P76 | fixed |
| [A preloaded create of a directory's name gave `EACCES`](preloaded-create-hides-a-directory.md) | P58 | fixed |
| [A preloaded create in a moved directory was open under a private name](preloaded-create-in-moved-directory.md) | P58 | fixed |
| [A preloaded create gives `ENOENT` if its daemon dies](preloaded-create-says-absent.md) | P58, P59 | fixed |
| [A shell lost writes to a number that the library had taken](preloaded-shell-descriptor.md) | P58 | fixed |
| [A removed directory that was held open had the times of 1970](removed-directory-forgets.md) | P24 | fixed |
| [A `rename` between two links to one file needed rights](rename-between-links-is-refused.md) | P24 | fixed |
| [A rename of a name to itself gave `EACCES`](rename-to-itself-is-refused.md) | P24 | fixed |
| [`getxattr` of `shoal.layout` gave `ENODATA` for a directory that was being replaced](replaced-directory-has-no-layout.md) | P19 | fixed |
| [Reports of unlinked files could fill a leader's memory](reports-fill-a-leader.md) | P76 | fixed |
| [The end of a domain's maintenance ended its drains](resume-ends-drains.md) | P63 | fixed |
| [During a drain, exposed objects were copied again and again in vain](rewrites-barred-by-audits.md) |  | fixed |
| [Root's change through a user's descriptor cleared setuid](root-clears-setuid.md) | P24 | fixed |
| [A seek or an unlock broke its caller's lease](seek-breaks-a-lease.md) | P48 | fixed |
| [Silent clients held up their own job's closes for 10 s](silent-clients-stall-their-own-job.md) | P16, P48 | fixed |
| [With `squash_root`, an open directory could not be read after a `chmod`](squashed-root-ends-a-listing.md) | P24 | fixed |
| [With `squash_root`, a check could go by an old mode if nobody may read the top](squashed-root-stale-mode.md) | P50 | fixed |
| [`lstat` of a name gave no links, after the same thread's `rmdir`](stat-after-rmdir-has-no-links.md) | P2 | fixed |
| [The recovery storm could kill its server after the checkpoint](storm-strikes-too-late.md) |  | fixed |
| [After all disks had stalled, a leader whose own stayed stuck did not hand over](stuck-leader-outstays-a-stall.md) | P7 | fixed |
| [A follower dropped its table where that could make no room](table-dropped-in-vain.md) | P13 | fixed |
| [A test of split directories failed when its directory split](test-splits-in-mid-count.md) |  | fixed |
| [Managers with slow disks logged their clock and nothing else](ticks-starve-the-managers.md) | P7 | fixed |
| [Root's tools followed a symlink of root's that a user had renamed](tools-follow-a-renamed-link.md) | P13, P72 | fixed |
| [What had been freed still counted for a while](truncated-bytes-count-a-while.md) | P56 | fixed |
| [Two closes at once announced one version twice](two-closes-announce-twice.md) |  | fixed |
