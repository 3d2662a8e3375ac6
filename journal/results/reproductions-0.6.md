# The testers' scripts on release 0.6

**A record, and no decision.**

A model that wrote none of the earlier cures ran the testers' scripts on one 32-core machine, at loads of 70 to 830. It then wrote the two fixes below, which nobody else has attacked. Causes are model-labelled.

| commit | scripts | held |
|---|---|---|
| 7c9998f1 | All 211 of bugs that were cured before 0.6 | 189 |
| 920f8e96 | 104 of those: three that had not held, then those on locks, names, syncs and mappings first | 103; `scan-misses-a-replaced-file` had no verdict |
| 1273172c | The other 88 that had held | 88 |
| 920f8e96 and 1273172c, each | The nine of bugs that were open in 0.5, three times, and their controls | 27 and 9 |
| The same | The three of a centre's daily jobs, and their controls | 3 and 3 |
| The same | The corners of creates that go side by side | 23 of 23. The mounts counted over 2,000 early creates. |

## Two bugs

- `sendfile-misses-writes` failed six times of six on 7c9998f1, and held on 0.5: [a regression](../bugs/second-copy-stops-short.md). It holds since its fix.
- A variant of `many-flocks` found [a hang](../bugs/crowd-overfills-a-delegation.md) that 0.5 has too. Since its fix, 231 of 231 writers were refused as they should be.

## The other 21 that did not hold on 7c9998f1

Only the last two ran again unchanged. The copies held on 1273172c.

| scripts | outcome | cause | an adapted copy |
|---|---|---|---|
| Eleven about evictions | No verdict | Their root witness keeps a lost lock, which fences root. | It ends the witness, and allows `EIO` while the script's own lock is lost. All hold. |
| `bad-sector-restarts-for-ever`, twice | No verdict | They look for blob files, which level 6 has not. | It harms a value file. The server is healthy after two restarts. |
| `table-files-outgrow-the-limit`, twice | No verdict | The same | It holds, but 300 flushes leave under ten files, so the limit is not reached. |
| `vouch-wipes-the-current-disk` | Fails | It reads before the repair, so all reads wait. | It repairs first, and finds every file. |
| `unlink-before-repair-loses-a-file` | No verdict | Its job waits for the repair. | None. Its control, which repairs first, held on 7c9998f1. |
| `hung-disk-hangs-closes --pair` | Fails, and so does its control | A pool of two confirms no write with one copy. The close fails within 130 s. | None |
| `undelete-never-ends-a-large-tree` | No verdict | A user's `shoal rm -r` goes through the kernel. At a load of 500 it had removed 324,000 of 1,080,000 files after 16 minutes. | Root removes the tree in 79 s, and one `shoal undelete` by root restores all. |
| `scan-misses-a-replaced-file` | No verdict, twice | It needs 500 scans in 60 s. | With no limit of 60 s, none of 501 missed a file. |
| `many-flocks` | Failed three times of three, and held once on 920f8e96 | Its baseline is a delegated lock, which takes one request or none, where a crowded file's takes two. Release 0.5 gave 1.9 and 2.2 times, against a limit of 2. | Beside a file with 1,100 holders, a lock costs 1.0 times as much with 72,000. |

[The tests that stand for these scripts](changed-tests-0.6.md) were read again for the evictions, the pool of two and the unlink before a repair. They ask as much, but for one case: none ends an `fcntl` lock by *closing* a descriptor that lay idle across an eviction. The adapted script does, and holds.
For a bad value file there are `a_value_file_that_is_rotten_or_short_or_missing_…` and `value_files_that_can_be_read_again_…`. **No test reaches the bound on open value files, or undeletes a million files.**

Once, on release 0.5, a writer's `flock` beside 20,000 readers' locks did not give `EAGAIN`. Its result was not recorded, and it did not repeat.

The corners' first two starts ended in mistakes of the wrapper that turned the mounts' metrics on. A first copy of the undelete script had a user ask for root's files, which is rightly refused. The first copies for a bad sector harmed the file before a flush, and so tested nothing.
