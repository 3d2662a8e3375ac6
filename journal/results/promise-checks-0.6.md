# The promise checks of release 0.6

**A record of runs.** None lost confirmed data. Every run with all loads broke promises that have known issues. All causes are model-labelled.

## The release's last builds

A model that wrote none of the code listed the promises from the brief, [their table](../../testing/promises.md) and [the semantics](../../docs/use/semantics.md). It recorded some 310 programs on three mounts while nodes failed, and judged the record by 114 of those promises. The check is not in this repository.

| added | what must hold |
|---|---|
| Another writer's loss | Only `fsync` and `msync` give that `EIO`, once for each lost session that had the file open for writing, on a descriptor that was open by the eviction. The caller's writes count as saved. |
| `syncfs` | It may also fail while a file on its mount is open whose `close` then fails. |
| The fence | `EIO` only for changes, locks and `O_RDWR` opens, of the lost lock's user or root, until that lock's `close`, or 1 s after the dead mount's last use. While a holder keeps a lost lock, none of their changes succeeds. Each load has its own user, but for those that need root. |
| Crowds of creates | Ten threads on each mount make private and equal names, meet four kinds of refusal, and have neighbours killed. One exclusive create wins, all see its inode, and no refused or killed create lands after a look. |
| Rows of unlinks | One order explains each name. |
| `shoal rm -r` | The tree stays gone. Open files, outside links and files that are moved out meanwhile stay whole. |
| The change feed | A live reader and a late one get each confirmed change of those three loads, in each file's order, with no gap, and no refused change. |
| The upgrade | Beside the faults, servers go from 0.5 to 0.6, back, and forth again. Level 6 follows, and then two of the three mounts. |

The judge caught all 145 doctored records, 34 of them new, and passed four lawful ones. One was missed at first: an `ENXIO` from `lseek` had made earlier writes count as unsaved. That rule is now stricter.

Each run had at least 150 s of faults, at a load average of 200 to 550. None avoided a known bug, and none was repeated. 1273172c adds the cure of a deadlock to 920f8e96.

| commit | seed | kind | calls | faults | breaks beside the usual four |
|---|---|---|---|---|---|
| 920f8e96 | 901 | upgrade | 360,015 | 78 | `getcwd`; a closed writer's `EIO` |
| | 902 | upgrade, preloaded, pools | 509,160 | 84 | `getcwd`; long writes; **the library of 0.5** |
| | 903 | upgrade, five replicas | 426,001 | 86 | `getcwd`; long writes; `EAGAIN`; **the check's mistake** |
| | 904 | preloaded, pools | 239,827 | 12 | long writes; a short read |
| | 905 | plain | 223,736 | 18 | `getcwd`; `EAGAIN` |
| | 906 | preloaded, five replicas, pools | 221,329 | 14 | `getcwd`; a short read |
| | 907 | plain, mostly faults of mounts | 259,187 | 19 | a short read; **`ETXTBSY`** |
| | 908 | preloaded | 207,254 | 22 | `getcwd` |
| | 909 | five replicas, pools | 240,107 | 22 | `getcwd`; a short read |
| | 910 | plain, one fault at a time | 281,832 | 10 | a short read |
| 1273172c | 911 | plain | 367,698 | 26 | a short read |
| | 912 | upgrade, five replicas | 631,078 | 74 | `getcwd`; long writes; a short read |
| | 913 | preloaded, pools, mostly faults of mounts | 388,655 | 20 | a short read |

An upgrade's faults include its 44 to 62 restarts. The feed was off in 904, 907, 909 and 910. These breaks were matched with [the known issues](../../docs/known-issues.md) by their triggers, and not traced:

- **The usual four,** in every run: the offset after an append, locks on directories, a new owner's `fchmod`, and `sendfile` and its kin missing an append.
- An old **`getcwd`** beside a fault, or on a mount of 0.5.
- **Long writes** that show in part, under `O_DSYNC` or by io_uring, or to io_uring on a mount of 0.5.
- Two stated limits, which the judge still blames: **a short read** of over 1 MiB by io_uring beside a write, and **`EAGAIN`** for its `RWF_APPEND`.

**`ETXTBSY`** came twice with no fault, 0.7 and 1.0 s after a program's end. That fits [a late release](../bugs/late-release-gives-etxtbsy.md), which no run had shown.

**The library of 0.5** has two bugs that the changelog names. Its creates outlasted their killed programs, on mounts of 0.5. And some 470 calls met a fence after the record's last use of the old mounts, as when [that library keeps directories open](../bugs/preload-keeps-the-fence-up.md). The check ends no job before it replaces a mount, though the upgrade's step 5 asks for that.

**The check's mistake.** A load made its tree just as a mount was stopped, so the tree went onto the bare mount point, where it was found. An `open` then missed it, and the feed lacked its 122 names. That load now makes no missing parent, and 912 and 913 have the change. A second model found that it weakens no judgement.

**Trials on 7c9998f1,** with seeds 800 to 805, showed the same kinds, an old access time, and **one old `getcwd` with no fault** (803). There two mounts each moved a directory in which the other's program worked, and both moves took about 3 s, as when [one takes no turn](../move-turns.md#the-design). One of them had been killed 18 s before, and its old session was not yet evicted. Seeds 804 and 805 ran only the loads on directories, without and with killed mounts, and kept every promise. The cause is unknown. A mistake in the check left one server down in the last restart of 801.

**Not judged:** scale, full disks, losses of power, restores, several networks, the library's `remove_tree`, and most limits on time, which hold beside one fault alone. No migration ended: the check cut them off after 40 s, or stopped their mount. The check did not find the two wrong answers of an evicted mount's first `fsync`, which 7c9998f1 had.

### The soak

`benchmarks/soak.sh` ran for an hour on 7c9998f1, at a load average of 90 to 270, with 225 rounds and 129 faults. Nothing was lost or left, and all was within its limits. **It had no analysis job,** which the script has since got.

| medians by thirds, MiB | first | second | last |
|---|---|---|---|
| Memory of the spared metadata server | 638 | 692 | 743 |
| Of a spared mount | 420 | 447 | 443 |
| Of the spared object server | 119 | 121 | 123 |
| Disks of the metadata servers | 1,948 | 1,998 | 1,948 |
| Of the object servers | 1,287 | 1,286 | 1,308 |
| Of the managers | 409 | 471 | 566 |

**That metadata server's memory was not flat.** It rose by 7% in the last third, where a tenth is allowed, and an hour cannot tell where it ends.
The managers' rise is mostly the script's: each start links the log's file into the table once more, and the script counted every link. After 23 minutes of the next run it counted 443 MiB, and `du` 401. It now counts a file once.

**With analysis** at 2,000 operations a second, it ran for only 39 minutes, on 920f8e96 and at a load average of 110 to 830. That had 131 rounds, 84 faults and 3.2 million operations of analysis, with no error, and left nothing. All was within its limits. The spared metadata server had 569, 679 and 723 MiB.

## The first checks

They had two new wrong errors.

A model that wrote none of the code recorded the calls of over 200 programs on three mounts while nodes failed, and judged the record by [the promises](../../testing/promises.md). It extended [the check of 0.4](reliability-0.4.md), which is not in this repository.

- **New rules.** `EIO` on a mount that kept its session is allowed in three cases: once from a sync after another writer's eviction, from `syncfs` beside a failing `close`, and for a fenced user's change while the record shows the lost lock's descriptor, or a use of the dead mount. Each load has its own user, but for eight that need root.
- **New loads.** They try the fence, syncs beside another node's writes, times of files written in turn, followers of `pwrite` records and their sizes, and crossing moves of working directories.

### Runs

All used development builds, on 32 cores at a load average of 70 to 230. No run avoided a known bug, and none was repeated.

| commit | seed | kind | seconds | calls | faults | broken |
|---|---|---|---|---|---|---|
| 67b776b6 | 601 | plain | 150 | 323,979 | 23 | P5, P7, P11, P29, P30, P41, P50, P86, P103 |
| 5e354c92 | 602 | preloaded | 150 | 359,607 | 21 | those, and P39, P44, P59, P95 |
| 5e354c92 | 603 | five replicas, two pools | 150 | 202,340 | 15 | those of 601, and P39, P95 |
| 4aee7c0e | 604 | preloaded, mostly faults of mounts | 130 | 273,840 | 23 | P5, P7, P11, P24, P29, P30, P41, P50, P103, P132 to P134, P177 |
| 30799f0f | 605 | plain | 100 | 383,965 | 5 | P5, P29, P30, P41, P49, P50, P103 |

| cause | 601 | 602 | 603 | 604 | 605 |
|---|---|---|---|---|---|
| **New:** [a closed writer fails a sync](../bugs/closed-writer-fails-a-sync.md) | 1 | 1 | 1 | | |
| **New:** [the preload library keeps a fence up](../bugs/preload-keeps-the-fence-up.md) | | | | 538 | |
| The offset after an append | 257 | 217 | 199 | 170 | 456 |
| A lock on a directory is local | 62 | 62 | 63 | 35 | 107 |
| A new owner's `fchmod` | 18 | 4 | 18 | 13 | 21 |
| `sendfile`, `splice`, AIO or io_uring misses an append | 29 | 1 | 14 | 3 | 56 |
| A preloaded `splice` on a stopped daemon's mount ends at the old size | | | | 1 | |
| An old `getcwd` beside a fault | 3 | 2 | 2 | | |
| A long write under `O_DSYNC` shows in part; in 603 its node was evicted, and the part stayed | | 3 | 2 | | |
| The judge lacked a documented limit: a short long read by io_uring, and `EAGAIN` for its `RWF_APPEND` | 1 | 1 | | | 5 |

The judge learned those two limits after the runs, but still blames such an `EAGAIN` with no fault beside it. The known issues were matched by their triggers, and the old `getcwd`s were not traced. A script showed the cause of 604's errors, but the processes that its logs name were not identified.

**Times.** No judged time limit was missed. Only `shoal purge` took over 60 s. Moves of watched directories queue: with no fault they took up to 11 s, and beside faults up to 44 s. The machine's share in that is unknown. All three migrations of 603 were cut off by the check after 40 s.

**The check's own test** caught 123 of 124 doctored records. The missed case moved a lock to a time when nobody held it. With a second holder in its place, all are caught. A first attempt, with seed 600, ended on a mistake in a new load.

**The check's three changes after failures** were read by another model, which did not run them.

| change | verdict |
|---|---|
| A long read by io_uring may end short | It stands. That is the chosen cure of [torn reads](../bugs/long-read-torn.md), which the changelog and P39's limit state. The limit is new in 0.6. The judge allows it only for a read of over 1 MiB that has returned some bytes, while a later write was under way. Those bytes must still be of one version, and not stale. |
| `RWF_APPEND` by io_uring may give `EAGAIN` on an evicted mount | It stands. P29 had that limit before 0.6, and the judge allows it for no other call. It does not check that the size was outdated, or that the refused append is absent from the file. It never did so for a failed append. |
| The doctored record has a second holder | It stands. The old case could yield a legal record. The new one never does, and the judge of locks is unchanged. |

**Not tried:** upgrades, restores, full disks, losses of power, and scale.

## After the second redesigns

**No run lost confirmed data, and the new loads broke no promise. One small fault is new, and open.** A model that wrote none of the code added three loads, and eight doctored records, which were all caught.

- **Rows of unlinks** over files, symlinks, directories and missing names, while other mounts make, stat and list them. One order must explain each batch. No count confirmed that the kernel was shown placeholders.
- **Lookups at leisure,** every 5 to 50 ms on a fourth mount, while the others change those files. That mount sent 880 to 2,390 datagrams a run. The cuts are by address, so they hit datagrams too, and further spells drop only those.
- **Two readers of the change feed,** one amid the faults and one after all nodes were killed. Each must get every confirmed change of two loads. None had a gap.

| commit | seed | kind | calls | faults | breaks beside the known issues |
|---|---|---|---|---|---|
| a draft on 178b14f3 | 700 | only the new loads | 23,035 | 0 | None. A wrong firewall rule of the check's ended its drops of datagrams early. |
| the same | 701 | plain | 615,452 | 16 | None |
| unknown | 702 to 704 | all three kinds | 0 | 0 | They could not start: the program was a stale copy with no `changelog`. |
| the draft | 705 | five replicas, two pools | 346,078 | 20 | None |
| b389f41a | 706 | plain | 235,671 | 16 | Three `ENOSPC`s, when the machine's disk was full. Just before one, `fstat` gave size 0 for a file whose writes were refused. |
| b389f41a | 707 | preloaded | 242,478 | 18 | None |
| b389f41a | 708 | five replicas, two pools | 633,779 | 25 | The check's mistake: a program wrote one name twice, and the file rightly had the second write. Those names are now unique. No second model has read that change. |
| 62353e07 | 709 | plain | 525,515 | 11 | **An old access time (P26), once** |

**The access time.** One mount sets a file's times, and another reads the file. The first then shows the old access time for 0.15 to 0.53 s. That took under 0.05 s on eec2ec36, and under 0.02 s on release 0.5 (12 tries each).
Access times recall no lock, so a mount that has cached the file hears of them with its next lease. After a `stat`, release 0.5 lags as long. The cause was 1d997de6, by which a session kept the attributes that it had set. [It has been taken out](../bugs/access-time-lags.md).

**The known issues** showed in every full run: the offset after an append, locks on directories, a new owner's `fchmod`, and `sendfile` and its kin. Five runs had an old `getcwd` beside a fault, and three a closed writer's `EIO`. They were matched by their triggers.
`shoal purge` never gave `EAGAIN`, and one succeeded after 136 s of failovers. Other calls took over 60 s only in 707 and 708, up to 71 s, where a killed mount was followed by a silent one. The load average was 25 to 320.

**Not tried:** limits and totals of jobs, several networks, the feed's gaps and projects, `fid2path`, upgrades, restores and scale.
