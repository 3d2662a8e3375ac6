# Reliability

**A record, and no decision.** It is of an earlier release.

How [the promises](../../testing/promises.md) held up to 83e82ec, as checked by somebody who wrote none of the file system.
[design/checking.md](../../testing/README.md) tells of the project's own checks.

**Shoal can still lose saved data and give wrong answers.** The [known issues](../../docs/known-issues.md) tell how, and they break 28 of the 77 promises.
There were 116 runs, with 4,003 faults and 49,309,324 calls. **Six failed.** In seed 223 an `open` across an eviction gave `EACCES`, and in 250, 253 and 256 a `link` gave `ESTALE`.
In 271 a preloaded create gave `ENOENT` as its daemon was killed. The three bugs have since been fixed.
**In 309, on the last code, a `link` gave `ENOENT`. That is not fixed.** Nor are three wrong answers that [other attacks](#other-attacks) found there.
The other runs broke no promise, which shows little about what they do not try.
An [earlier page](../reliability-at-6a5fffc.md) said "No run lost data". We take that back: [many bugs that lose data](../bugs/README.md) were there, and its checks missed them.

## The check

It is an independent recorder, which is not in this repository. Over 150 programs on three mounts write down every call, while nodes are killed, paused, starved, cut off, evicted,
or given old or empty disks, up to four at once. Then all is read back, and again after collection has run and every node has been killed. The record is held against each promise.

Every node was a process of a release build, on one machine of 32 cores with Linux 7.3, beside other work, at load averages of up to about 570.
The recorder does not try losses of power, full disks, purges, attacks, calls that time out, writes of over 1 MiB, kernels before 6.6, or scale.
This page has nothing of separate machines. CI, the simulator, the soak and `make test-kernel` are in [release-checks.md](release-checks.md).

## Each promise

The counts are of the calls or findings that the recorder judged in the 16 runs from seed 300 on, at 83e82ec.
One call may count for several promises, as that of seed 309 does. A promise with a known issue is broken, whatever the recorder saw.

| id | about | the recorder | known issues that break it |
|---|---|---|---|
| P1 | changes of names survive | held in 178,286 | |
| P2 | names are linearizable | **broken** in 1 of 809,707 | [create-meets-symlink](../bugs/create-meets-symlink.md), [getcwd-hidden-from-proc](../bugs/getcwd-hidden-from-proc.md), [getcwd-late-after-an-exchange](../bugs/getcwd-late-after-an-exchange.md), [link-beside-its-own-nodes-rename](../bugs/link-beside-its-own-nodes-rename.md), [moved-directory-parent](../bugs/moved-directory-parent.md), [preloaded-create-fails-after-effect](../bugs/preloaded-create-fails-after-effect.md) |
| P3 | one file to a name | held in 95,395 | |
| P4 | a rename leaves one path | held in 63,882 | |
| P5 | saved bytes are read | held in 1,139,941 | [foreign-change-drops-every-page](../bugs/foreign-change-drops-every-page.md), [read-into-mapping](../bugs/read-into-mapping.md), [sendfile-misses-writes](../bugs/sendfile-misses-writes.md), [stopped-mount-drops-writes-kill](../bugs/stopped-mount-drops-writes-kill.md) |
| P6 | no name without data | held in 204,553 | [old-object-disks-without-managers](../bugs/old-object-disks-without-managers.md) |
| P7 | stalls end within 60 s | held in 7,129,095 | |
| P8 | nothing is applied twice | held in 532,186 | |
| P9 | a silent client is evicted | held in 4 | |
| P10 | evicted writes go whole | held in 188,088 | [large-write-in-part](../bugs/large-write-in-part.md) |
| P11 | faults cost only time | **broken** in 1 of 6,724,878 | [table-files-outgrow-the-limit](../bugs/table-files-outgrow-the-limit.md) |
| P12 | old and empty disks | **broken** in 1 of 4,441,274 | [two-old-disks](../bugs/two-old-disks.md) |
| P13 | saved data is never lost | held in 262,173 | [old-object-disks-without-managers](../bugs/old-object-disks-without-managers.md), [stopped-mount-drops-writes-kill](../bugs/stopped-mount-drops-writes-kill.md), [two-old-disks](../bugs/two-old-disks.md) |
| P15 | recovery storm, and orphans | held in 246,083, not at scale | |
| P16 | a paused client blocks no directory | held in 323 | |
| P18 | a listing is a snapshot | held in 45,544 | |
| P19 | a replaced name is never absent | held in 56,405 | [link-misses-a-replaced-source](../bugs/link-misses-a-replaced-source.md) |
| P20 | `NOREPLACE`, `EXCHANGE` | held in 27,452 | |
| P21 | inode numbers | held in 11,781 | |
| P22 | moved directories | held in 220,090 | |
| P23 | open files outlive an unlink | held in 2,264 | [unlinked-fifo](../bugs/unlinked-fifo.md) |
| P24 | attributes | held in 223,894 | [create-meets-symlink](../bugs/create-meets-symlink.md), [empty-chown-is-not-refused](../bugs/empty-chown-is-not-refused.md), [setgid-goes-by-the-opener](../bugs/setgid-goes-by-the-opener.md), [split-directory-mtime](../bugs/split-directory-mtime.md), [stale-owner-and-acl](../bugs/stale-owner-and-acl.md) |
| P25 | extended attributes | held in 111,731 | |
| P27 | order of writes | held in 464,167 | [append-by-flag](../bugs/append-by-flag.md), [large-write-in-part](../bugs/large-write-in-part.md), [store-equal-to-an-old-page](../bugs/store-equal-to-an-old-page.md) |
| P28 | writers read every write | held in 314,209 | [sendfile-misses-writes](../bugs/sendfile-misses-writes.md) |
| P29 | appends | held in 147,282 | [append-by-flag](../bugs/append-by-flag.md) |
| P30 | what readers see | held in 984,186 | [sendfile-misses-writes](../bugs/sendfile-misses-writes.md), [stat-misses-growth](../bugs/stat-misses-growth.md) |
| P31 | no uncommitted bytes | held in 499,811 | |
| P32 | one mount is as a local disk | held in 468,067 | [foreign-change-drops-every-page](../bugs/foreign-change-drops-every-page.md), [hard-link-mappings](../bugs/hard-link-mappings.md), [read-into-mapping](../bugs/read-into-mapping.md) |
| P33 | all calls agree to the byte | held in 932,003 | |
| P34 | shared mappings | held in 71,889 | [hard-link-mappings](../bugs/hard-link-mappings.md), [store-equal-to-an-old-page](../bugs/store-equal-to-an-old-page.md) |
| P35 | failed writes are reported | held in 154,154 | |
| P37 | no stale pages | held in 592,652 | |
| P38 | a write drops its pages | held in 637,661 | |
| P39 | whole writes | held in 264,066 | [large-write-in-part](../bugs/large-write-in-part.md), [long-read-is-torn](../bugs/long-read-is-torn.md) |
| P40 | no zeros | held in 928,696 | [first-sendfile-gives-zeros](../bugs/first-sendfile-gives-zeros.md) |
| P41 | locks exclude | held in 30,521 | [deadlocks-go-unnoticed](../bugs/deadlocks-go-unnoticed.md), [directory-locks-are-local](../bugs/directory-locks-are-local.md), [moved-directory-parent](../bugs/moved-directory-parent.md) |
| P42 | locks carry data | held in 51,144 | |
| P43 | locks are freed | held in 30,611 | |
| P44 | a mount outlives its eviction | held in 4,195 | |
| P45 | lost locks give `EIO` | held in 173,209 | |
| P46 | locks guard other files | held in 20,791 | |
| P48 | a silent client's delays | held in 323 | [mappers-wait-for-each-other](../bugs/mappers-wait-for-each-other.md) |
| P49 | load evicts nobody | held in 19 | |
| P50 | modes | held in 249,327 | [stale-mode-race](../bugs/stale-mode-race.md) |
| P51 | ACLs | held in 124,932 | [stale-owner-and-acl](../bugs/stale-owner-and-acl.md) |
| P52 | setuid, `squash_root` | not checked | [setgid-goes-by-the-opener](../bugs/setgid-goes-by-the-opener.md) |
| P54 | keys | not checked | [table-files-outgrow-the-limit](../bugs/table-files-outgrow-the-limit.md) |
| P55 | quotas are not passed | held in 30,348 | |
| P56 | `EDQUOT` only when due | held in 14,867 | [open-files-share-their-room](../bugs/open-files-share-their-room.md) |
| P57 | use is counted exactly | held in 30 | |
| P58 | preloaded answers | held in 2,409,690 | [preloaded-create-fails-after-effect](../bugs/preloaded-create-fails-after-effect.md), [preloaded-create-in-a-shut-mount](../bugs/preloaded-create-in-a-shut-mount.md) |
| P59 | a daemon's death | held in 4,195 | |
| P60 | loss of power | held in 90,572, by `SIGKILL` only | |
| P61 | loss of two object servers | held in 92,376 | |
| P62 | servers catch up | held in 68 | [old-managers-stop-the-right-ones](../bugs/old-managers-stop-the-right-ones.md) |
| P64 | partial faults | not checked; at ba843ca, held in 165 | |
| P65 | managers away | not checked; at 954c291, held in 310 | |
| P66 | flipped bits | held in 657,015, with no bit flipped in these runs | |
| P67 | full disks | not checked | [log-takes-the-last-room](../bugs/log-takes-the-last-room.md), [wedged-log-needs-its-files-deleted](../bugs/wedged-log-needs-its-files-deleted.md) |
| P68 | collection | held in 46,782 | |
| P70 | `status` and `fsck` | held in 32 | |
| P75 | no panics | held in 353 | |

**Not checked by the recorder, and with no known issue:** P14 (400,000 creates in 2 s), P17 (1 TB/s), P26 (access times, `statfs`), P36 (HDF5, MPI-IO, git), P47 (mappings after an eviction), P53 (no user takes the daemon), P63 (rolling restarts), P69 (foreign disks and levels), P71 (upgrades), P72 (`purge`, `rm -r`), P73 (clocks and messages), P74 (fair shares), P76 (bounded queues), P77 (decisions apart from I/O).

## Every run

No run was repeated. [The runs before these](../reliability-at-269e184.md) have their own page.

| kind | faults | loads |
|---|---|---|
| all | Every kind. *Hasty* makes them three times as quick. | all |
| disks | Mostly kills, drains, and old and empty disks | all, or those that store bytes |
| starved | Starved threads | four on shared files |
| evictions | Evictions, kills and pauses | six on locks and shared files |
| mounts | Mounts are evicted, killed, paused and cut off | all |
| five mounts | Evictions, killed mounts, short pauses, starved threads and reset connections | seven on locks and shared files |
| names | Evictions, kills and reset connections | nine on names, users and quotas |
| roles | Kills, also of a whole role, cuts, evictions and paused mounts | seven on locks, quotas, names and logs |
| upgrade | Kills, pauses and evictions. The servers begin as release 0.2, and are upgraded as they restart. The mounts are new. | all |
| flips | Kills and pauses. About 200 bits flip on the disks of one server of each role, and a byte changes in one packet of 3,000. | all |

| commit | seed | kind | seconds | faults | calls | broken |
|---|---|---|---|---|---|---|
| 7577154 | 200 | all | 180 | 25 | 737,554 | none |
| 7577154 | 201 | all, preloaded | 180 | 26 | 677,815 | none |
| 7577154 | 202 | all | 180 | 33 | 533,182 | none |
| 7577154 | 203 | all, preloaded | 180 | 24 | 456,970 | none |
| 7577154 | 204 | all | 180 | 20 | 491,855 | none |
| 7577154 | 205 | all, preloaded | 180 | 18 | 498,985 | none |
| 7577154 | 206 | all, hasty | 200 | 50 | 533,711 | none |
| 199bb8d | 207 | disks, preloaded | 200 | 37 | 552,618 | none |
| 9a0255e | 208 | one fault at a time | 200 | 16 | 429,134 | none |
| 9a0255e | 209 | all, preloaded | 180 | 24 | 381,402 | none |
| 9a0255e | 210 | all | 180 | 25 | 336,495 | none |
| 9a0255e | 211 | all, preloaded | 180 | 33 | 421,630 | none |
| f4d7d1b | 212 | all | 180 | 23 | 325,692 | none |
| c42c812 | 213 | starved | 120 | 16 | 206,462 | none |
| c42c812 | 214 | starved, preloaded | 120 | 15 | 218,455 | none |
| c42c812 | 215 | all, preloaded | 180 | 26 | 395,810 | none |
| c42c812 | 216 | all | 180 | 26 | 386,595 | none |
| b666ea2 | 217 | starved | 120 | 18 | 225,313 | none |
| b666ea2 | 218 | disks | 180 | 51 | 306,846 | none |
| b666ea2 | 219 | starved, preloaded | 120 | 16 | 194,065 | none |
| 6eb5534 | 220 | evictions | 300 | 78 | 346,561 | none |
| 6eb5534 | 221 | evictions, preloaded | 300 | 72 | 356,414 | none |
| 1372206 | 222 | all | 180 | 27 | 501,526 | none |
| 68d6f6e | 223 | all, preloaded | 180 | 27 | 442,440 | **P44, P59** |
| 68d6f6e | 224 | evictions | 300 | 89 | 343,328 | none |
| 68d6f6e | 225 | evictions, preloaded | 300 | 70 | 352,431 | none |
| 68d6f6e | 226 | starved | 120 | 18 | 309,850 | none |
| 43229e8 | 227 | starved, preloaded | 120 | 24 | 310,771 | none |
| 8542476 | 228 | evictions | 300 | 79 | 479,695 | none |
| 8542476 | 229 | evictions, preloaded | 300 | 64 | 380,497 | none |
| 92cdc11 | 230 | all | 180 | 33 | 1,037,664 | none |
| 92cdc11 | 231 | all, preloaded | 180 | 25 | 864,813 | none |
| 92cdc11 | 232 | all | 180 | 27 | 785,632 | none |
| 92cdc11 | 233 | all, preloaded | 180 | 25 | 678,835 | none |
| 92cdc11 | 234 | all | 180 | 22 | 994,030 | none |
| 816c236 | 235 | all, preloaded | 180 | 26 | 665,733 | none |
| 816c236 | 236 | all | 180 | 21 | 643,400 | none |
| 816c236 | 237 | upgrade | 240 | 116 | 559,042 | none |
| 816c236 | 238 | flips | 200 | 71 | 379,279 | none |
| 816c236 | 239 | mounts, preloaded | 240 | 44 | 533,528 | none |
| 816c236 | 240 | names | 240 | 178 | 202,928 | none |
| 816c236 | 241 | disks | 200 | 33 | 344,792 | none |
| 21e2561 | 242 | disks | 200 | 50 | 211,779 | none |
| 21e2561 | 243 | all, preloaded | 180 | 24 | 321,082 | none |
| 12ba574 | 244 | upgrade, preloaded | 240 | 45 | 448,106 | none |
| 12ba574 | 245 | five mounts | 180 | 85 | 393,328 | none |
| 12ba574 | 246 | all | 180 | 25 | 292,098 | none |
| 8217467 | 247 | roles | 200 | 76 | 164,536 | none |
| 8217467 | 248 | names, preloaded | 240 | 184 | 177,860 | none |
| 8217467 | 249 | all | 180 | 25 | 430,393 | none |
| d45cd63 | 250 | all | 180 | 28 | 312,800 | **P7, P11, P22** |
| d45cd63 | 251 | evictions | 300 | 64 | 285,711 | none |
| d45cd63 | 252 | starved | 120 | 19 | 229,027 | none |
| d45cd63 | 253 | all, preloaded | 180 | 19 | 320,387 | **P7, P11, P22** |
| d45cd63 | 254 | evictions, preloaded | 300 | 52 | 244,987 | none |
| d45cd63 | 255 | starved, preloaded | 120 | 16 | 214,709 | none |
| d45cd63 | 256 | all | 180 | 32 | 417,665 | **P7, P11, P22** |
| d45cd63 | 257 | evictions | 300 | 74 | 327,393 | none |
| d45cd63 | 258 | starved | 120 | 16 | 198,358 | none |
| d45cd63 | 259 | evictions, preloaded | 300 | 57 | 301,997 | none |
| d45cd63 | 260 | starved, preloaded | 120 | 18 | 213,233 | none |
| d45cd63 | 261 | evictions | 300 | 61 | 262,336 | none |
| d45cd63 | 262 | starved | 120 | 17 | 191,468 | none |
| d45cd63 | 263 | evictions, preloaded | 300 | 69 | 315,632 | none |
| d45cd63 | 264 | starved, preloaded | 120 | 19 | 195,885 | none |
| 1788950 | 265 | all | 180 | 32 | 349,783 | none |
| 1788950 | 266 | all, preloaded | 180 | 25 | 288,509 | none |
| 1788950 | 267 | all | 180 | 26 | 283,943 | none |
| 1788950 | 268 | all, preloaded | 180 | 26 | 309,415 | none |
| 1788950 | 269 | all | 180 | 23 | 346,885 | none |
| c10aa43 | 270 | all | 180 | 23 | 238,383 | none |
| c10aa43 | 271 | all, preloaded | 180 | 23 | 241,061 | **P8, P15, P44, P59** |
| c10aa43 | 272 | all | 180 | 34 | 290,949 | none |
| c10aa43 | 273 | all, preloaded | 180 | 25 | 237,609 | none |
| c10aa43 | 274 | all | 180 | 27 | 274,846 | none |
| b33fa28 | 275 | all | 180 | 22 | 554,093 | none |
| b33fa28 | 276 | all, preloaded | 180 | 26 | 460,639 | none |
| b33fa28 | 277 | all | 180 | 29 | 522,702 | none |
| aac2ef4 | 278 | all | 180 | 28 | 571,903 | none |
| aac2ef4 | 279 | all, preloaded | 180 | 25 | 542,902 | none |
| aac2ef4 | 280 | all | 180 | 21 | 708,434 | none |
| aac2ef4 | 281 | all, preloaded | 180 | 32 | 744,687 | none |
| ba843ca | 282 | all | 120 | 19 | 401,396 | none |
| ba843ca | 283 | all, preloaded | 120 | 23 | 685,121 | none |
| ba843ca | 284 | all | 180 | 24 | 695,130 | none |
| ba843ca | 285 | all, preloaded | 180 | 30 | 811,374 | none |
| ba843ca | 286 | all | 180 | 24 | 480,244 | none |
| ba843ca | 287 | all, preloaded | 180 | 22 | 524,609 | none |
| ba843ca | 288 | all | 180 | 23 | 498,409 | none |
| ba843ca | 289 | all, preloaded | 180 | 25 | 444,817 | none |
| ba843ca | 290 | all | 180 | 35 | 692,797 | none |
| ba843ca | 291 | all, preloaded | 180 | 18 | 413,149 | none |
| ba843ca | 292 | all | 180 | 29 | 466,866 | none |
| ba843ca | 293 | all, preloaded | 180 | 27 | 353,548 | none |
| ba843ca | 294 | all | 180 | 24 | 421,622 | none |
| ba843ca | 295 | all, preloaded | 180 | 22 | 403,832 | none |
| 1059c0d | 296 | all | 180 | 24 | 353,218 | none |
| 1059c0d | 297 | all, preloaded | 180 | 16 | 419,746 | none |
| 954c291 | 298 | all | 180 | 27 | 406,925 | none |
| 954c291 | 299 | all, preloaded | 180 | 25 | 446,135 | none |
| 83e82ec | 300 | all | 180 | 24 | 465,771 | none |
| 83e82ec | 301 | all, preloaded | 180 | 20 | 369,859 | none |
| 83e82ec | 302 | all | 180 | 25 | 422,827 | none |
| 83e82ec | 303 | all, preloaded | 180 | 20 | 418,871 | none |
| 83e82ec | 304 | all | 180 | 25 | 371,050 | none |
| 83e82ec | 305 | all, preloaded | 180 | 21 | 429,273 | none |
| 83e82ec | 306 | all | 180 | 17 | 595,883 | none |
| 83e82ec | 307 | all, preloaded | 180 | 27 | 591,024 | none |
| 83e82ec | 308 | all | 180 | 30 | 848,533 | none |
| 83e82ec | 309 | all, preloaded | 180 | 27 | 615,579 | **P2** |
| 83e82ec | 310 | starved | 120 | 16 | 320,849 | none |
| 83e82ec | 311 | starved, preloaded | 120 | 14 | 346,489 | none |
| 83e82ec | 312 | starved | 120 | 23 | 323,888 | none |
| 83e82ec | 313 | starved, preloaded | 120 | 20 | 322,428 | none |
| 83e82ec | 314 | starved | 120 | 22 | 331,928 | none |
| 83e82ec | 315 | starved, preloaded | 120 | 22 | 354,843 | none |

**In 223** one `open` by root was under way when its mount was evicted, and gave `EACCES`. It was answered in the new session, and its capability was then shown as the ended one's.
A probe of that race got `EACCES` 6 times in 4 evictions, and in other runs a new descriptor that read `EIO`. No data was lost. P11, P12 and P58 count the same call again. That [has since been fixed](../bugs/open-across-an-eviction.md). The runs from seed 230 on have that fix.

**In 250** four calls of `link` gave `ESTALE`, into directories that others were removing and making again. **In 253** one did, and **in 256** three. No data was lost. P7, P11, P12 and P58 count the same calls again.
A probe with no fault got that 18 times in 3,683 calls, and never before d45cd63, whose fix of another bug [had brought it](../bugs/link-is-stale.md). At 1788950 it is fixed, and the probe got it in none of 4,642.

**In 271** a mount was killed, and 14 preloaded creates that were under way gave `ENOENT`, where P59 allows only `ECONNABORTED` or `ENOTCONN`. No data was lost. The other broken promises count the same calls again.
A probe got that in 4 of 192 such calls, and their files had been made. That is [preloaded-create-says-absent](../bugs/preloaded-create-says-absent.md).

**In 309** one `link` gave `ENOENT` while a rename on its own mount replaced its source, which had another name. No data was lost. P11 and P12 count the same call again.
A probe with no fault got that in 15 of 845 calls, and on ff69997 too. That is [link-beside-its-own-nodes-rename](../bugs/link-beside-its-own-nodes-rename.md), which is open.

## Other attacks

These ran on real processes, on the commit named.

| what | commit | what happened |
|---|---|---|
| Reads beside a writer that overwrites their bytes in one call | 83e82ec | **Of 428 whose buffer lay in over 256 pages, 320 [mixed two writes](../bugs/long-read-is-torn.md).** None of 685 others did. ff69997 tears them too. |
| A first `sendfile` after another mount has changed the size | 83e82ec | Alone, or beside a seek or `stat`, all 671 were right. **Beside a truncation on its own mount, 204 of 1,113 stopped at the old size, and 24 [gave zeros](../bugs/first-sendfile-gives-zeros.md).** Beside a `write`, 1 of 217 was wrong. ff69997 does the first two as well. |
| Six programs ask `getcwd` while three mounts move their directories, their own mounts too | 83e82ec | With renames alone all 8,964 looks were right. **With exchanges too, 5 of 35,000 [were wrong](../bugs/getcwd-late-after-an-exchange.md)** for up to 0.3 s. Two more were old after a rename of over a second. |
| Threads with their own working directories roam, while those are moved and forgotten | 83e82ec | All 5,826 looks were right. |
| A file that another mount renames or replaces is held by `open_tree` or io_uring, and opened again | 83e82ec | All 6,126 were right. |
| One owner's four files share the last of a quota, three of them under long writes | 83e82ec | Only the file that grew was refused. No `close` failed, and no call took 9 s. |
| A full quota's file is closed, and another mount at once unlinks it and writes as much | 83e82ec | All 600 had their room. While a child still held the file, all 16 gave `EDQUOT`, as they should. |
| Exclusive creates through a bind that turns read-only and back | 83e82ec | The right answer after each of 301 turns. |
| Writes, mappings, holes and cuts against models, with no fault | 83e82ec | No wrong byte in 30,398 steps and 14,808 looks. |
| Random calls on names by three users, against ext4 | 954c291 | Of 34,723, **eight were refused by an old owner,** as in [stale-owner-and-acl](../bugs/stale-owner-and-acl.md). Four failed with another error. |
| Four threads fill a quota through one file | ba843ca | **In 23 of 133 fills the `close` gave `EDQUOT`,** and up to 17 MiB were dropped. At 1059c0d none of 164 did. |
| A seek for data, or an unlock, under the caller's own lease | ba843ca | **It took 45 s, and the caller got `SIGIO`.** At 1059c0d it returned at once. |
| Root and a user change a setuid file through one descriptor, against ext4 | 83e82ec | The same mode after each of 1,596 sequences. |
| Seeks for a mapping's stores, beside cuts, locks and writes on two mounts | ba843ca | No hang and no wrong answer in 24,085 steps. |
| All metadata disks stall for 40 s and one stays stuck, or all take 4 or 16 s for a sync | ba843ca | No call failed. The stuck leader handed over, and no slow one did. |
| Another program takes the last bytes of the metadata disks again and again, beside kills | ba843ca | Creates gave `ENOSPC`, and no saved file was lost. Where the writers themselves kept all disks full, the leads were not spread out again until they stopped. |
| Random writes, mappings, splices, holes and cuts on two mounts, against a model, also under kills and pauses | 12ba574 | No wrong byte in 68,353 steps. |
| Three mounts change a file, and it is read through old mappings and `sendfile`, also under kills, pauses and 31 evictions | 12ba574 | No wrong byte in 17,787 looks. |
| Random calls on names through held descriptors on two mounts, against ext4 | d45cd63 | For root 2 of 52,541 differed, each a `link` that failed with another error. With three users, 10 of 57,872 did. **Four judged a change through a descriptor by another owner than ext4 did,** as in [stale-owner-and-acl](../bugs/stale-owner-and-acl.md). The others were [root-clears-setuid](../bugs/root-clears-setuid.md), [empty-chown-is-not-refused](../bugs/empty-chown-is-not-refused.md) and one `link` that failed with another error. |
| Another mount moves a working directory, and at once its new parent's parent | d45cd63 | **`getcwd` was old for up to a second, in 6 of 40 tries.** With [its fix](../bugs/getcwd-misses-a-second-move.md) it was in none. |
| Renames, writes and locks with no manager, while a mount pauses or metadata servers restart | 8217467 | None of 43,662 calls failed, and no call on the other mount took over 3 s. That mount was once of release 0.2. |
| Files that are held in six ways are unlinked at a quota | 8217467 | All could be read. |
| One write of 16 MiB on a mount that is cut off | 21e2561 | **It took over 200 s.** That [has since been fixed](../bugs/call-before-eviction-is-heard.md). |
| Two to five object servers run without their disks, under a writer | b666ea2 | None of 430 files was lost. |
| A third host joins beside busy, unlinked and sparse files | 9a0255e | All survived the loss of either old host. |
| 23 kills of metadata servers whose disks fill | 1372206 | All 3,221 saved files were right. |

## `shoal-check`

At ba843ca these ran once each, and passed: `faults --count 60 --seed 4001 --wide`, `overlapping-writes`, `cached-readers`, `lost-writes`, `managers-away`, `system-calls`, `shared-files`, `live-writers`, `stale-caches`, `contention` and `stuck-holder`.

## The bugs' scripts

The bugs that reviews found in ff69997 have scripts, which are not in this repository either, and most scripts have a control that must hold on any build. They ran once at 83e82ec, beside CI and the runs above.

| scripts | held | the others |
|---|---|---|
| For those bugs | 109 of 113 | [`syncfs` saves nothing](../bugs/stopped-mount-drops-writes-kill.md), which is given up. One looks for the pledge of level 2 on a cluster of level 3, and holds with that word changed. Two could not run: they need a write that a quota drops when its owner fills another file on the same mount, and that write [is now kept](../bugs/open-files-share-their-room.md). Both hold when a second mount fills the quota. |
| Their controls | 121 of 123 | One belongs to the script of the pledge, and one to a script of the quota. Both hold with the same changes. |
| For older bugs | 27 of 27 | |
| For Linux 6.1, in the emulator, and their controls | 12 of 12 | |

One of the 109 could not run at first, as too few packs formed on the busy machine. It held when it was started again at a load of about 55.
The emulator's clocks ran at a tenth of their speed, and at a quarter for the controls. One more variant for old kernels, which races, last ran at ba843ca. It held, after a first start in which the kernel did not boot.
At d45cd63 one control failed, as a daemon had not ended 60 s after its `umount`. A mount namespace that another program makes meanwhile has just that effect, but that one was there is not proven.
