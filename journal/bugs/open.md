# Open bugs

Each open bug has one row here, under its component, the worst first. When a bug is fixed, its row moves to [the fixed bugs](README.md), which explain the ranks and sources. [The known issues](../../docs/known-issues.md) tell users what to do.

*Given up* means that the page has a failed attempt, or a proof that no cure exists. Every other bug is *open*, also if a part of it is fixed or it is only suspected. A rank is that of the whole bug, and what is left of it may be less. Ranks and states are model-labelled.
An *expected failure* is a test that shows the bug through `known_bug::always`.

## Replicas and failover

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [lost-table-beside-old-disk](lost-table-beside-old-disk.md) | 1 | list | given up | yes |
| [two-servers-rolled-back](two-servers-rolled-back.md) | 1 | list | given up | yes |
| [power-cut-waits-for-one-server](power-cut-waits-for-one-server.md) | 3 | script, list | open; left by decision | yes |
| [log-takes-the-last-room](log-takes-the-last-room.md) | 3 | list | given up | yes |
| [wedged-log-needs-its-files-deleted](wedged-log-needs-its-files-deleted.md) | 3 | list | given up | yes |
| [table-stays-stopped](table-stays-stopped.md) | 3 | list | open | yes |
| [slow-server-never-blamed](slow-server-never-blamed.md) | 3 | list | given up | yes |
| [calls-over-a-minute](../results/reliability-0.4.md) | 3 | list | open | none |
| [marks-false-alarm](marks-false-alarm.md) | 4 | list | given up | yes |
| [sound-servers-stood-down](../busy-servers.md) | 4 | list | open | none |

## Managers and object servers

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [reads-wait-for-lost-map](reads-wait-for-lost-map.md) | 3 | list | open | yes |
| [small-third-domain](small-third-domain.md) | 3 | list | given up; fixed in 0.6 while the other domains have room | yes |
| [outage-limits-overrun](outage-limits-overrun.md) | 3 | list | open; fixed for reads | yes |
| [no-freeing-without-managers](no-freeing-without-managers.md) | 4 | list | open | yes |
| [overwrites-fill-the-disks](overwrites-fill-the-disks.md) | 4 | list | open | yes |

## Backup and repair

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [half-undone-rename-leaves-two-names](half-undone-rename-leaves-two-names.md) | 1 | new | open for a suspected case that its page names; the rest is fixed | none |
| [vouch-after-migration-loses-old-files](vouch-after-migration-loses-old-files.md) | 1 | new | open for a case that its page names; the rest is fixed | yes |
| [restore-after-growth-hides-files](restore-after-growth-hides-files.md) | 3 | new | open for a case that its page names; the rest is fixed | none |
| [reused-names-are-refused-after-restore](reused-names-are-refused-after-restore.md) | 3 | new | open for a case that its page names; the rest is fixed | none |
| [restore-after-new-metadata-servers](restore-after-new-metadata-servers.md) | 4 | new | open for a case that its page names; the rest is fixed | yes |

## Quotas, undelete and scans

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [open-near-a-quota-stalls](open-near-a-quota-stalls.md) | 3 | list | open; the simulator does not show it | none |
| [quota-overshoot](quota-overshoot.md) | 4 | list | given up | yes |
| [grace-outlasts-an-unseen-clean-up](grace-outlasts-an-unseen-clean-up.md) | 4 | new | open | yes |
| [kept-files-pass-quota](kept-files-pass-quota.md) | 4 | list | given up | yes |
| [first-enospc-comes-late](first-enospc-comes-late.md) | 4 | new | open | yes |

## Names and directories

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [moved-directory-parent](moved-directory-parent.md) | 2 | earlier | given up for `getcwd` on a silent node; fixed for `..` | yes |
| [getcwd-late-after-an-exchange](getcwd-late-after-an-exchange.md) | 2 | earlier | open for a case that its page names; the rest is fixed | none |
| [failover-holds-a-directory-for-5-s](failover-holds-a-directory-for-5-s.md) | 3 | new | open for 0.23 s; the wait of 5 s is no bug | yes |
| [killed-in-a-page-fault](../ordinary-programs.md#a-killed-program-is-let-go) | 3 | new | open | none |
| [moved-directory-estale](moved-directory-estale.md) | 4 | list | open; fixed for `umount -l` | yes |
| [move-gives-up-across-a-partition](move-gives-up-across-a-partition.md) | 4 | earlier | open for a case that its page names; the rest is fixed | none |
| [create-meets-symlink](create-meets-symlink.md) | 4 | list | open; a part is fixed | yes |
| [guess-refuses-a-sandboxed-open](guess-refuses-a-sandboxed-open.md) | 4 | list | open | none |
| [link-count-falls-to-zero](link-count-falls-to-zero.md) | 4 | list | open | yes |
| [link-misses-a-replaced-source](link-misses-a-replaced-source.md) | 4 | list | given up | yes |
| [unlinked-fifo](unlinked-fifo.md) | 4 | list | given up | yes |
| [forged-handle-detaches-mounts](forged-handle-detaches-mounts.md) | 4 | list | open | yes |
| [stale-owner-and-acl](stale-owner-and-acl.md) | 4 | list | given up | yes |

## Reads and writes

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [unseen-append](unseen-append.md) | 1 | list | open for a case that its page names; the rest is fixed | none |
| [ring-noappend-appends](ring-noappend-appends.md) | 2 | new | given up at an outdated size; refused elsewhere in 0.6 | yes |
| [append-offset](append-offset.md) | 2 | list | given up | yes |
| [large-write-in-part](large-write-in-part.md) | 2 | list | given up | yes |
| [long-read-torn](long-read-torn.md) | 2 | list | given up for an unseen vector of tiny pieces; the rest is fixed in 0.6 | yes |
| [asynchronous-read-misses-growth](asynchronous-read-misses-growth.md) | 2 | list | given up | yes |
| [reader-passes-live-writer](reader-passes-live-writer.md) | 2 | list | open for a case that its page names; the rest is fixed | none |
| [read-starved-by-commits](read-starved-by-commits.md) | 3 | list | open for a case that its page names; the rest is fixed | none |
| [unseen-write-eagain](unseen-write-eagain.md) | 4 | list | given up | none |
| [access-time-lags](access-time-lags.md) | 4 | new | open; a part is fixed | yes |
| [aio-append-gives-eagain](aio-append-gives-eagain.md) | 4 | new | open; a part is fixed | yes |
| [readers-fail-after-refused-commit](readers-fail-after-refused-commit.md) | 4 | list | open | yes |
| [closed-writer-fails-a-sync](closed-writer-fails-a-sync.md) | 4 | new | open | yes |
| [immutable-fails-a-reopen](immutable-fails-a-reopen.md) | 4 | new | open | yes |

## Mappings, `sendfile` and running programs

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [sendfile-misses-writes](sendfile-misses-writes.md) | 2 | list | given up | yes |
| [sendfile-misses-stores](sendfile-misses-stores.md) | 2 | list | given up | yes |
| [sendfile-gives-zeros-after-a-cut](sendfile-gives-zeros-after-a-cut.md) | 2 | new | given up; fixed but for a page in a pipe | yes |
| [sendfile-gives-zeros-after-growth](sendfile-gives-zeros-after-growth.md) | 2 | new | open for a case that its page names; the rest is fixed | none |
| [pages-show-a-hole-before-a-record](pages-show-a-hole-before-a-record.md) | 2 | new | open for mappings, and on a node that writes the file; the rest is fixed | none |
| [splice-gives-zeros](splice-gives-zeros.md) | 2 | list | open for a case that its page names; the rest is fixed | none |
| [setgid-goes-by-the-opener](setgid-goes-by-the-opener.md) | 2 | list | open for stores under `squash_root`; fixed for writes | yes |
| [own-cut-stalls-sendfile](own-cut-stalls-sendfile.md) | 3 | new | given up; fixed but beside a silent client | yes |
| [sendfile-stalls-a-rotated-log](sendfile-stalls-a-rotated-log.md) | 3 | new | open for a rare race; the rest is fixed | none |
| [mappers-wait-for-each-other](mappers-wait-for-each-other.md) | 3 | list | given up | yes |
| [evicted-mapping-sigbus](evicted-mapping-sigbus.md) | 3 | list | given up | yes |
| [foreign-change-drops-every-page](foreign-change-drops-every-page.md) | 4 | earlier | open for a case that its page names; the rest is fixed | none |
| [stores-refused](stores-refused.md) | 4 | list | open for a case that its page names; the rest is fixed | none |
| [store-over-fresh-write-gives-eio](store-over-fresh-write-gives-eio.md) | 4 | list | given up; a part is fixed | yes |
| [sync-file-range-skips-mappings](sync-file-range-skips-mappings.md) | 4 | list | given up | yes |
| [exec-beside-closed-mapping](exec-beside-closed-mapping.md) | 4 | list | open for a case that its page names; the rest is fixed | none |
| [late-release-gives-etxtbsy](late-release-gives-etxtbsy.md) | 4 | list | open; one overloaded run fits it | none |

## File locks and the fence

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [directory-locks-are-local](directory-locks-are-local.md) | 2 | list | given up | yes |
| [silent-delegate-holds-free-locks](silent-delegate-holds-free-locks.md) | 3 | list | open; a part is fixed | yes |
| [nonblocking-flock-waits-30-s](nonblocking-flock-waits-30-s.md) | 3 | new | given up; fixed for signals | yes |
| [locks-wait-for-a-strangers-file](locks-wait-for-a-strangers-file.md) | 3 | new | open for a case that its page names; the rest is fixed | none |
| [deadlocks-go-unnoticed](deadlocks-go-unnoticed.md) | 3 | list | open | yes |
| [eviction-hangs-the-mount](eviction-hangs-the-mount.md) | 3 | new | suspected for scans; the rest is fixed | none |
| [lease-is-never-broken](lease-is-never-broken.md) | 4 | script | open | yes |
| [delegation-overflows](delegation-overflows.md) | 4 | list | open | none |
| [fence-outlasts-its-holder](fence-outlasts-its-holder.md) | 4 | new | given up | yes |
| [lost-descriptor-calls-succeed](lost-descriptor-calls-succeed.md) | 4 | new | open | none |

## The daemon and the preload library

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [preloaded-copy-is-stale-at-the-descriptor-limit](preloaded-copy-is-stale-at-the-descriptor-limit.md) | 2 | new | open for a case that its page names; the rest is fixed | none |
| [limited-write-holds-its-file](limited-write-holds-its-file.md) | 3 | new | open | yes |
| [killed-daemon-hangs-sync](killed-daemon-hangs-sync.md) | 3 | list | open; a part is fixed | none |
| [realtime-thread-stops-mount](../crossings.md) | 3 | list | open | none |
| [walk-stalls-on-6.1](../results/release-checks.md) | 3 | list | open | none |
| [users-share-daemon-unfairly](users-share-daemon-unfairly.md) | 4 | list | open; a trial broke no promise | none |
| [memory-still-rises](memory-still-rises.md) | 4 | list | open; a part is fixed | yes |
| [threads-use-up-hidden-descriptors](threads-use-up-hidden-descriptors.md) | 4 | new | open; a part is fixed | yes |

## NFS gateways

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [one-lost-lock-fails-a-whole-gateway](one-lost-lock-fails-a-whole-gateway.md) | 3 | new | open | yes |
| [gateway-after-cp](gateway-after-cp.md) | 3 | new | open for a case that its page names; the rest is fixed | none |
| [gateway-never-commits-a-file-again](gateway-never-commits-a-file-again.md) | 3 | new | open for a case that its page names; the rest is fixed | none |
| [uploaded-program-stays-busy](uploaded-program-stays-busy.md) | 3 | new | open | yes |

## The checkpoint's speed

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [deep-path-stalls-under-load](deep-path-stalls-under-load.md) | 3 | list | open; in the simulator it is only slow | none |
| [overload-starves-some-reads](../where-the-time-goes.md#analysis-did-not-keep-up) | 3 | new | open; seen once, at full scale | none |
| [main-job-missed](../where-the-time-goes.md) | 4 | list | open | none |
| [unseen-watch-hears-of-a-failed-create](unseen-watch-hears-of-a-failed-create.md) | 4 | new | open | no |

## Tests

| bug | rank | source | state | expected failure |
|---|---|---|---|---|
| [xfstests-failures](../xfstests.md) | 4 | list | open | none |
| [judges-give-no-verdict](../../testing/README.md) | 4 | list | open | none |
| [tests-failed-once-under-load](../leads.md) | 4 | list | open | none |
| [seeds-catch-up-late](seeds-catch-up-late.md) | 4 | list | open | none |
| [simulator-fault-tests-failed](simulator-fault-tests-failed.md) | 4 | list | open; its build and seeds are unknown | none |
| [flaky-request-counts](flaky-request-counts.md) | 4 | list | open; two of its three tests are fixed; the third has failed again | none |
| [test-run-hangs](test-run-hangs.md) | 4 | new | open | none |

### Weak tests

These could hide a bug, or fail by chance.

| test, or the commit that changed it | state |
|---|---|
| 0a6ecef9: 13 s in place of 5 s after a power cut | open |
| 460a5eba: remapped files are not tried on Linux 6.1 | open |
| 3a4621ed: only the quicker of two walks is timed | open |
| d5a558b7: overwriting empty files may take 8 round trips in place of 5, and a real netCDF-4 crowd may send 20 more locks and writes than its model | [both bounds are back](../a-mounts-rank.md) |
| Any mount in the namespace clears the preload library's answers | open; only speed suffers, and [the test is fixed](flaky-request-counts.md) |
| Counts that need every hint, or include refetches, in `posix::queue` and `library::listings` | open |
| Limits of 1 or 3 s of wall time, in tests of mappings, readers and moves | open |
| The check for starvation excuses nearly any trial under load | open |
