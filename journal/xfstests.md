# xfstests

**A record, and no decision.** It is of earlier releases. [Release 0.6](results/release-checks-0.6.md#xfstests) had no new failure.

The generic tests of xfstests (63a29724, December 2025) on 6e91bb5, with Linux 7.3, on one busy machine. [A later run](#before-release-04) is at the end.

| generic tests | left out | skipped themselves | passed | failed | did not finish |
|---|---|---|---|---|---|
| 787 | 68 | 517 | **191** | **11** | 0 |

Each test had a new cluster of three metadata and three object servers, in 5 to 24 GB of memory for a disk, and 10 or 30 minutes. The test and scratch
file systems were two mounts of it with `subdir`, `allow_suid` and `allow_dev`, made by `mount.shoal`. The harness was told that `fuse.shoal` is FUSE, ended `fsstress` by its
process ids, and did not read the kernel's log. No test was changed. Among those that passed are `fsx` with a million operations, buffered and direct (522, 521), and `fsstress` (013, 476, 642).

## The failures

None is a wrong byte. The first seven follow from [departures from POSIX](../docs/use/semantics.md#where-shoal-departs-from-posix), and the rest from the test or its setting.

| test | why |
|---|---|
| 003 | It stops at a mount with `strictatime`, which is refused. Its checks of `relatime` and `noatime` come before that, and hold. |
| 208 | Two writers overwrite one file at full speed. Old bytes keep their space for 45 s, so 24 GB were full in half a minute. Slowed by a single core, it passes. |
| 213 | It expects `ENOSPC` of a `fallocate` beyond the disk. Ours reserves no space. |
| 568, 701 | They expect `st_blocks` to count what `fallocate` has reserved. |
| 504 | It looks for its `flock` in `/proc/locks`. Shards keep locks, and the kernel does not. |
| 631 | It puts an overlay's upper layer here, which takes `RENAME_WHITEOUT`. |
| 128, 129 | They add `nosuid` to this run's `allow_suid`, and the contradiction is refused. They pass without that option. |
| 394 | Its checks hold. Its clean-up then raises a hard `ulimit`, which the test machine did not allow. |
| 490 | Holes are exact to the byte, so it takes a block for 2 bytes. It then seeks data from offset 46 of a file of 40, and is rightly told `ENXIO`. |

## Skipped

| tests | need |
|---|---|
| 185 | reflinks or deduplication |
| 80 | a block device |
| 29 | the kernel's disk quotas; [ours](../docs/use/quotas.md) have commands of their own |
| 26 | the `ioctl` that shuts a file system down |
| 23 | encryption |
| 23 | a file system of a chosen size, so few tests of `ENOSPC` ran |
| 23 | other modes of `fallocate` |
| 22 | `FIEMAP` |
| 106 | other things: `chattr`, `O_TMPFILE`, whiteouts, mapped ids, freezing, verity, or newer tools than Debian 12's |

## Left out

The machine was shared, so these did not run. Many would have skipped themselves.

| what they do | tests |
|---|---|
| drop the whole machine's caches | 086 106 311 338 391 426 467 477 552 556 557 579 595 608 640 738 756 777 |
| touch the kernel's settings | 460 581 587 597 598 622 750 |
| take processors offline | 650 |
| make loop or SCSI devices, or fail a device | 019 067 108 349 350 351 361 563 564 648 704 730 731 744 746 767 |
| turn on swap | 356 357 370 472 493 494 495 496 497 554 569 570 636 641 643 711 752 |
| use or split huge pages | 413 605 751 |
| kill processes by name | 270 310 561 778 |
| raise the limit on open files | 530 531 |

## Before release 0.4

xfstests 51346b3c (October 2026) ran on a1be90ae in the same way, at a load average of up to 367. A cluster had 4 GB and 25 minutes, and tests that were likely to skip themselves shared one, 40 at a time.
`fsstress` called `syncfs` for `sync`. For the first 200 tests or so `/sys` was read-only, so the mounts could not enlarge their read-ahead. Six more tests were left out: 759, 760, 795, 803, 804 and 809.

| | generic tests | left out | skipped themselves | passed | failed | did not finish |
|---|---|---|---|---|---|---|
| At first | 815 | 74 | 524 | 196 | 19 | 2 |
| After the second tries below | 815 | 74 | 524 | **207** | **9** | **1** |

003, 208, 394, 490, 504, 568, 631 and 701 fail as before. 213 now passes, since `fallocate` checks for room.
424 used to skip itself, and now fails: `chattr +i` works, but `statx` does not show the flag, as [the manual says](../docs/use/semantics.md#where-shoal-departs-from-posix).

| tests | the first try | the second try |
|---|---|---|
| 074, 133, 209, 464, 590 | The 4 GB were full. 074 printed "Corruption", [as it does then](outside-suites.md#xfstests). | They passed with 24 GB. |
| 208 | The same | It filled 24 GB too. |
| 551 | The same | It did not finish in 15 minutes with 24 GB. Its 100 rounds write about 200 GB. In two shorter runs that we watched, rounds took up to 31 s, and none failed. |
| 128, 129 | Their `nosuid` contradicts `allow_suid`. | They passed without that option. |
| 521, 522 | Their time ran out after 90% or more of a million operations. | They passed in 26 and 27 minutes. |
| 007, 010 | They never began. The machine's util-linux was being upgraded at that moment. | They passed. |
