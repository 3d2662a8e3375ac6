# The promise checks of release 0.6

**A record of runs.** None lost confirmed data. Every run with faults broke promises: by known issues, and by two new wrong errors, which are open. All causes are model-labelled.

A model that wrote none of the code recorded the calls of over 200 programs on three mounts while nodes failed, and judged the record by [the promises](../../testing/promises.md). It extended [the check of 0.4](reliability-0.4.md), which is not in this repository.

- **New rules.** `EIO` on a mount that kept its session is allowed in three cases: once from a sync after another writer's eviction, from `syncfs` beside a failing `close`, and for a fenced user's change while the record shows the lost lock's descriptor, or a use of the dead mount. Each load has its own user, but for eight that need root.
- **New loads.** They try the fence, syncs beside another node's writes, times of files written in turn, followers of `pwrite` records and their sizes, and crossing moves of working directories.

## Runs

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
