# What the cures of release 0.5 cost

**A record, and no decision.** It compares builds of releases 0.4 and 0.5. [Release 0.6](../CHANGELOG.md#06) has changed some of the waits and refusals.

Release 0.4 (a1be90ae) against the cures together. No run isolates one cure, so the causes are by reading.

- **A write under a separate lock file takes about six times as long,** about as long as one with `fsync`. [The unlock now commits it](bugs/lock-file-misses-a-write.md).
- **A netCDF-4 checkpoint takes 21 to 37% longer,** as its lock is a request of its own.
- **Making small files one by one takes a tenth to a third longer,** as [each is looked up first](bugs/create-truncates-a-renamed-file.md).
- **Small reads take a tenth to a sixth longer,** as [each looks into `/proc`](bugs/long-read-is-torn.md).
- Other checkpoints of mounts take 7 to 22% longer. For the one with `O_EXCL` no cause is known.

Each column is one measurement, and 23109d18 is the last. A cell has release 0.4's time in that measurement, then the commit's, then the change.

| seconds: release 0.4, then the commit | 23109d18 | bb9defca | 26317b20 | 7ef8b9c5 | 2e0cc2f1 |
|---|---|---|---|---|---|
| Checkpoint, libraries | 0.530 (0.481 to 0.672)<br>0.508 (0.495 to 0.684)<br>-4% | 0.504 (0.461 to 0.522)<br>0.471 (0.470 to 0.504)<br>-7% | 0.513 (0.483 to 0.542)<br>0.500 (0.483 to 0.515)<br>-3% | 0.500 (0.460 to 0.517)<br>0.472 (0.469 to 0.509)<br>-6% | 0.492 (0.440 to 0.562)<br>0.487 (0.461 to 0.540)<br>-1% |
| Checkpoint, modelled mounts, `O_EXCL` | 0.826 (0.786 to 1.461)<br>0.946 (0.825 to 1.213)<br>+15% | 0.783 (0.760 to 0.790)<br>0.834 (0.818 to 0.844)<br>**+7%** | 0.828 (0.821 to 1.047)<br>0.925 (0.845 to 1.087)<br>+12% | 0.828 (0.812 to 0.882)<br>0.921 (0.887 to 1.013)<br>**+11%** | 0.819 (0.767 to 1.177)<br>0.899 (0.847 to 1.001)<br>+10% |
| The same, `fopen` | 1.126 (0.835 to 1.325)<br>1.252 (1.043 to 1.314)<br>+11% | 0.825 (0.813 to 0.875)<br>0.897 (0.882 to 0.937)<br>**+9%** | 0.959 (0.873 to 1.194)<br>1.166 (0.946 to 1.218)<br>+22% | 0.970 (0.884 to 0.994)<br>1.073 (1.067 to 1.187)<br>**+11%** | 0.900 (0.767 to 1.293)<br>1.076 (1.029 to 1.223)<br>+20% |
| The same, netCDF-4 | 1.499 (1.124 to 1.503)<br>2.054 (1.623 to 2.057)<br>**+37%** | 1.159 (1.047 to 1.212)<br>1.405 (1.374 to 1.410)<br>**+21%** | 1.269 (1.224 to 1.753)<br>1.683 (1.531 to 1.707)<br>+33% | 1.286 (1.207 to 1.302)<br>1.664 (1.580 to 1.733)<br>**+29%** | 1.293 (1.257 to 1.614)<br>1.732 (1.637 to 1.859)<br>**+34%** |
| List 50,400 names | 0.060 (0.059 to 0.063)<br>0.074 (0.073 to 0.075)<br>**+23%** | 0.055 (0.048 to 0.065)<br>0.071 (0.057 to 0.072)<br>+29% | 0.062 (0.053 to 0.163)<br>0.085 (0.077 to 0.089)<br>+37% | 0.057 (0.056 to 0.069)<br>0.071 (0.065 to 0.082)<br>+25% | 0.082 (0.055 to 0.115)<br>0.064 (0.061 to 0.091)<br>-22% |
| Make 1,000 files of 4 KiB, one by one | 3.675 (3.294 to 3.929)<br>4.814 (4.011 to 5.015)<br>**+31%** | 2.858 (2.793 to 3.004)<br>3.789 (3.458 to 3.799)<br>**+33%** | 3.656 (3.141 to 3.871)<br>4.296 (4.283 to 4.756)<br>+18% | 3.493 (3.212 to 3.561)<br>3.870 (3.679 to 4.028)<br>**+11%** | 3.795 (2.756 to 4.228)<br>4.485 (3.921 to 4.556)<br>+18% |
| Remove them by a preloaded `rm -r` | 1.271 (1.126 to 1.306)<br>1.794 (1.417 to 1.885)<br>**+41%** | 1.056 (1.043 to 1.172)<br>1.273 (1.202 to 1.293)<br>**+21%** | 1.314 (1.218 to 1.403)<br>1.405 (1.347 to 1.507)<br>+7% | 1.205 (1.178 to 1.256)<br>1.420 (1.303 to 1.448)<br>**+18%** | 1.333 (1.015 to 1.517)<br>1.491 (1.428 to 1.605)<br>+12% |
| Write 1 GiB | 1.580 (1.374 to 1.601)<br>1.967 (1.524 to 2.043)<br>+24% | 1.395 (1.310 to 1.479)<br>1.425 (1.419 to 1.447)<br>+2% | 1.585 (1.542 to 1.599)<br>1.620 (1.557 to 1.654)<br>+2% | 1.513 (1.483 to 1.551)<br>1.575 (1.559 to 1.715)<br>**+4%** | 1.526 (1.286 to 1.648)<br>1.672 (1.586 to 1.734)<br>+10% |
| Read it on another mount | 0.877 (0.795 to 0.904)<br>1.103 (0.858 to 1.173)<br>+26% | 0.763 (0.740 to 0.869)<br>0.778 (0.758 to 0.809)<br>+2% | 0.905 (0.897 to 0.940)<br>0.922 (0.913 to 0.927)<br>+2% | 0.861 (0.795 to 0.894)<br>0.890 (0.881 to 0.996)<br>+3% | 0.859 (0.739 to 0.936)<br>0.966 (0.952 to 0.996)<br>**+12%** |
| 1,000 writes, each with `fsync` | 1.227 (1.145 to 1.323)<br>1.289 (1.288 to 1.991)<br>+5% | 1.138 (1.078 to 1.317)<br>1.122 (1.101 to 1.134)<br>-1% | 1.279 (1.219 to 1.392)<br>1.448 (1.311 to 1.540)<br>+13% | 1.269 (1.202 to 1.275)<br>1.242 (1.217 to 1.295)<br>-2% | 1.323 (1.098 to 1.489)<br>1.472 (1.463 to 1.623)<br>+11% |
| 1,000 writes, each under a lock file | 0.279 (0.220 to 0.294)<br>1.579 (1.384 to 2.217)<br>**+466%** | 0.214 (0.212 to 0.225)<br>1.282 (1.257 to 1.285)<br>**+499%** | 0.253 (0.243 to 0.299)<br>1.496 (1.363 to 1.637)<br>+491% | 0.251 (0.225 to 0.290)<br>1.404 (1.370 to 1.461)<br>**+459%** | 0.258 (0.178 to 0.316)<br>1.744 (1.635 to 1.795)<br>**+576%** |
| 1,000 stores, each with `msync` | 1.724 (1.577 to 1.977)<br>1.926 (1.874 to 1.958)<br>+12% | 1.549 (1.490 to 1.688)<br>1.688 (1.577 to 1.783)<br>+9% | 1.873 (1.857 to 2.043)<br>1.884 (1.782 to 2.126)<br>+1% | 1.767 (1.592 to 1.793)<br>1.860 (1.769 to 1.947)<br>+5% | 1.859 (1.620 to 2.149)<br>2.049 (1.990 to 2.054)<br>+10% |
| Everyday: 50,000 cold reads of 4 KiB | 4.494 (3.575 to 5.820)<br>4.947 (4.615 to 5.632)<br>+10% | | | | 4.232 (3.984 to 4.689)<br>4.926 (4.796 to 5.024)<br>**+16%** |
| Everyday: 20,000 random reads of them | 1.685 (1.328 to 1.785)<br>1.882 (1.655 to 2.194)<br>+12% | | | | 1.607 (1.440 to 1.633)<br>1.760 (1.756 to 1.874)<br>**+10%** |
| Everyday: ten passes over a mapping, beside opens | 0.051 (0.048 to 0.079)<br>0.055 (0.053 to 0.058)<br>+8% | | | | 0.055 (0.054 to 0.061)<br>0.054 (0.047 to 0.056)<br>-2% |
| Everyday: ten starts of Python with imports | 9.746 (8.602 to 12.677)<br>9.475 (9.383 to 10.181)<br>-3% | | | | 9.536 (7.821 to 10.180)<br>9.489 (9.392 to 9.762)<br>-0% |
| Everyday: `ls -l` of 5,000 names | 6.443 (6.111 to 8.375)<br>7.225 (5.774 to 7.873)<br>+12% | | | | 5.891 (5.312 to 6.397)<br>6.223 (5.596 to 6.574)<br>+6% |
| Everyday: `rm -r` of them | 8.320 (7.913 to 11.282)<br>9.319 (7.851 to 12.224)<br>+12% | | | | 8.042 (7.362 to 8.405)<br>8.732 (7.976 to 9.187)<br>+9% |
| Read 200 MiB by `dd bs=4k`, on the mount that wrote them | | | | 2.651 (2.470 to 2.794)<br>3.110 (3.082 to 3.182)<br>**+17%** | |

The host's noise differed, and with it the ranges. In runs of about 90 s, the cores together waited 1 to 57 s for their host at 23109d18, and 0.4 to 38 s at 2e0cc2f1. At 7ef8b9c5 they waited 2 to 23 s in runs of 40 s.
At bb9defca, on Linux 6.18, they waited under 1 s in runs of about 30 s. The host of 26317b20 was noisier than that. There only the small files and the lock file differ by more than the ranges.

The cures below came after bb9defca. [The changelog](../CHANGELOG.md#05) has the waits and refusals of the earlier ones.

## Waits and further work

| cure | cost |
|---|---|
| [A write waits for a third server](bugs/write-beside-full-disks-keeps-one-parity.md) | Writes with two parity fragments stop while only two servers can take them. |
| [A mapping grows past 2 GiB](bugs/mapping-past-2-gib-dies.md) | Some opens take a log entry, and wait for a silent writer's eviction. |
| [A lock's close commits first](bugs/closed-lock-waits-for-a-bystander.md) | The `close` waits for that commit. |
| [A mapping catches up after a lock](bugs/lock-file-misses-an-untouched-mapping.md) | One request at a file's first page. |
| [Rewrites spare the backup](bugs/sixth-server-spoils-the-backup.md) | At the bound of retained objects, rewrites wait for the next backup. Those for safety first fill the disks to two thirds. |
| [A narrowing drain checks for room](bugs/narrowing-drain-fills-the-disks.md) | The drain waits for room and for [a silent server](bugs/drain-asks-to-delete-files.md), and `--wait` fails after 90 s without progress. |
| [A misread log is not cut](bugs/long-misread-cuts-log.md) | On a full disk the start can wait for about 32 MiB of room. |
| [A written-off replica is kept](bugs/written-off-replica-is-erased.md) | The server waits for room for `discarded/`, which an operator must delete. |
| [Five replicas trust no clock](bugs/five-replicas-trust-clocks.md) | A rejoin takes one more round of questions, and perhaps an election. |
| [A vouch hears all managers](bugs/managers-vouch-passes-a-member.md) | It waits for each that it does not name. |
| [Damaged managers form nothing](bugs/damaged-managers-start-afresh.md) | They wait for their logs or for a vouch. |
| [A late server is ignored](bugs/known-late-server-stops-restored-managers.md) | A server answers for a new shard only after the managers' word. |
| [Level 4's kept files trust no clock](bugs/switch-clock.md) | They stay for up to twice their time. |
| [A census spares held files](bugs/census-reaps-held-file.md) | They keep their room for 45 s after an unmount too, and a writer on full disks waits for that after a failover. |
| [A mount asks for a new pool](bugs/mount-misses-a-new-pool.md) | A misspelt pool is refused only after 6 s. |
| [A missing copy is counted](bugs/healthy-misses-a-copy.md) | Health can come two heartbeats later. |
| [`shoal rm` waits in the kernel](bugs/killed-rm.md) | One more call for each batch. In an outage a killed command ends late. |
| [A purge records first](bugs/killed-purge.md) | One more change for each file, and a sync for each batch. |
| [Scans read a snapshot](bugs/scan-misses-renamed-name.md) | A long directory takes memory, local disk, and a second request for each page. |
| [No guess about appends](bugs/stat-makes-appends-overwrite.md) | A sole writer's write that is not at the file's end takes a look into `/proc`. |
| [Every flush commits guarded stores](bugs/unclosed-flock-leaves-stores-behind.md) | A lock holder's exit or `execve` waits for that commit. |
| [No flush waits for an `execve`](bugs/exec-hangs-the-mount.md) | On Linux 6.1 the `execve` waits 250 ms for each descriptor that has lost writes. |
| [A create waits for a passing symlink](bugs/create-meets-symlink.md) | Up to 2 s on each try, which holds up its node's other changes in that directory. |
| [A `stat` commits first](bugs/close-moves-mtime.md) | A loop of `write` and `fstat` took 6 to 9 times as long, on a busy machine. The `stat` waits out an outage of the object servers. |
| [No vector of tiny pieces tears](bugs/long-read-is-torn.md) | A look into `/proc` for each read of 256 bytes or more. |
| [A write-only open probes other writers](bugs/write-only-rank-misses-a-dead-rank.md) | 1.5 s behind a silent one. |
| [`getcwd` is right across a failover](bugs/getcwd-old-after-failover.md) | One more request for an `rmdir` or a directory's `rename`, and up to 5 s in a failover. |
| [Set-id bits go by the writer](bugs/setgid-goes-by-the-opener.md) | Shared appends by a user outside the file's group take half as many requests again. |

## Refusals

| what is refused | cure |
|---|---|
| Writes to a file with more names than links, after a repair | [half-undone-rename-leaves-two-names](bugs/half-undone-rename-leaves-two-names.md) |
| Creates on a shard that has no inode numbers left, after over 500 leaps | [ids-repeat-after-vouches](bugs/ids-repeat-after-vouches.md) |
| `shoal local` in an open folder whose names may have changed | [local-trusts-renamed-files](bugs/local-trusts-renamed-files.md) |
| `mount -t shoal` over a mount with other options | [mount-helper-ignores-options](bugs/mount-helper-ignores-options.md) |
| `remount,rw` of a mount with `kernel_cache` | [remount-says-writable](bugs/remount-says-writable.md) |
| `open(O_CREAT)` that meets a new and lasting symlink or special file on both tries, with `ESTALE` | [create-follows-a-removed-symlink](bugs/create-follows-a-removed-symlink.md) |
| The preload socket, and so `shoal purge`, under `no_new_privs` or seccomp | [preload-socket-passes-sandbox](bugs/preload-socket-passes-sandbox.md) |
| `shoal rm file/` | [rm-ignores-a-slash](bugs/rm-ignores-a-slash.md) |
| `shoal migrate` and `undelete` of 0.4 on a mount of 0.5 | [tools-fail-between-releases](bugs/tools-fail-between-releases.md) |

## Formats

[The list of level 5's encodings](../testing/encodings/level-5.txt) is complete. Among those of the later cures are these:

| format | cure |
|---|---|
| `Filing::last_id`, the `unmoved` of `Answer::Forebears`, and a moved directory's mark in `Attr` | The order of deletions [after renames](bugs/undelete-prefers-a-live-directorys-older-file.md) and [in a remade tree](bugs/undelete-of-a-remade-tree-goes-by-clocks.md) |
| `Repair::CountedLinks` and its table | [half-undone-rename-leaves-two-names](bugs/half-undone-rename-leaves-two-names.md) |
| `Record::SkipSerials`, and a count in the shard's header | [ids-repeat-after-vouches](bugs/ids-repeat-after-vouches.md) |
| `Step::Purged` and its table | [purge-spares-hard-links](bugs/purge-spares-hard-links.md) |
| A time in the shard's header | [switch-clock](bugs/switch-clock.md) |
| `CommitMode::Rewrite`, `Query::Rewritable` and `Answer::Files` | [sixth-server-spoils-the-backup](bugs/sixth-server-spoils-the-backup.md) |
| `Query::RoomInPool`, and the pool in `Message::WriteRefused` | [refused-pool-drops-anothers-files](bugs/refused-pool-drops-anothers-files.md) |
| That collection is off, in `Duties` | [restore-drops-all-kept-files](bugs/restore-drops-all-kept-files.md) |
| The held positions in `ObjectReport`, and a flag in the managers' state | [managers-vouch-renumbers-groups](bugs/managers-vouch-renumbers-groups.md) |

## Method

```sh
make build && benchmarks/cure-costs.py target/release/shoal NEW_DIR
```

The rows "Everyday" are from the customer's script of everyday work, which is not in this project. It ran on two mounts of another new cluster of that shape.

The builds ran in three turns, 0.4 first, with no warm-up and on new clusters. Each cell is the median, with the best and worst run in brackets. No run was dropped. A change is bold where the ranges do not overlap. A checkpoint has 50,400 ranks on 2,400 clients, and its figure is the slowest close.

Eight metadata servers, six object servers and the clients shared one virtual machine that ran nothing else: 32 cores of an AMD EPYC and 128 GiB.
