# The last runs of release 0.4

**A record, and no decision.** It is of an earlier release.

A model that wrote none of the code repeated [the long runs](long-runs-at-a1be90ae.md) and [the independent checks](reliability-0.4.md) on the last commits. Every run is listed.

**No run broke a promise that it judged, and no script failed.** Four scripts cannot run, a fifth could not in one of two runs, and the simulator got through only 1,640 of 10,000 seeds. **No one commit had all the checks:**

| commit | what it adds to the row above | checks |
|---|---|---|
| 250b6776 | | The soak, the scripts, the kernel tests, the upgrade, seeds |
| 798d4d13 | An unmount returns lingering delegations. | Ten recorded runs, 16 scripts, `features`, `backups`, seeds |
| 720bfd47 | [Two cures of stalls](../failover-in-a-second.md#two-faults-that-the-simulator-found-at-798d4d13) | Two recorded runs |
| 29d9261d | One line for a preloaded `ls -l` | One recorded run |

All ran on one machine of 32 cores with Linux 7.3, beside other work, at a load average of 30 to 490. The builds are release builds unless a row says otherwise.

## Recorded runs

Each has all loads and all kinds of fault, with three replicas. From late in seeds 7106 and 7107 on, the runs were confined to ten or twelve cores.

| commit | seed | library | seconds | calls | faults | longest call | broken |
|---|---|---|---|---|---|---|---|
| 798d4d13 | 7101 | no | 180 | 634,953 | 13 | 9 s | none |
| 798d4d13 | 7102 | preloaded | 180 | 557,539 | 25 | 38 s | none |
| 798d4d13 | 7103 | no | 180 | 514,753 | 28 | 39 s | none |
| 798d4d13 | 7104 | preloaded | 180 | 568,584 | 31 | 36 s | none |
| 798d4d13 | 7105 | no | 180 | 412,645 | 26 | 66 s | none |
| 798d4d13 | 7106 | preloaded | 180 | 696,810 | 14 | 44 s | none |
| 798d4d13 | 7107 | no | 180 | 751,412 | 26 | 52 s | none |
| 798d4d13 | 7108 | preloaded | 180 | 336,989 | 23 | 46 s | none |
| 798d4d13 | 7109 | no | 180 | 396,236 | 18 | 43 s | none |
| 798d4d13 | 7110 | preloaded | 180 | 496,324 | 25 | 58 s | none |
| 720bfd47 | 7111 | no | 150 | 255,558 | 28 | 38 s | none |
| 720bfd47 | 7112 | preloaded | 150 | 291,902 | 18 | 67 s | none |
| 29d9261d | 7113 | preloaded | 90 | 296,063 | 14 | 42 s | none |

Two calls took over P7's 60 s, and succeeded: a wait for a file lock in seed 7105, and a `write` in seed 7112. The judge counts that limit only while no fault is on. A passing run's record is not kept, and the long calls were not traced.
Seed 7113 had a development build, with 720bfd47's library, whose source is the same.

## Other runs

| commit | check | result |
|---|---|---|
| 250b6776 | `benchmarks/soak.sh`, for an hour | [Level](../soak.md#an-hour-with-four-arenas), in 219 rounds with 124 faults. There was no error, and nothing was left. |
| 250b6776, development | `make test-kernel`, under Linux 6.1.0-61 | All 124 tests passed, in 30 minutes. `a_preloaded_syncfs_saves_the_open_files` took 806 s, by reading because it compiles the library in the emulator. By then the checkout had 798d4d13's code. |
| 250b6776 | `shoal-check upgrade --seed 7120`, from release 0.3 | 42 faults, and no promise broken |
| 798d4d13 | `shoal-check features --seed 7121`, preloaded | 17 faults, and no promise broken |
| 798d4d13 | `shoal-check backups --seed 7122`, preloaded | 16 faults, and no promise broken. The restored tree had 10,582 files. We stopped a first run after 30 s, with no verdict, to free the machine. |
| 250b6776 | The simulator, from each family's 66,000th seed | 770 seeds passed, 320 of them with five replicas. None failed. |
| 798d4d13 | The same, from the 72,000th | 870 seeds passed, 390 of them with five replicas. None failed. |

The seeds ran at the lowest priority. Each run was stopped with three batches of ten under way, which are not counted. xfstests was not repeated.

## The customer's scripts

| commit | scripts | hold | fail | cannot run |
|---|---|---|---|---|
| 250b6776 | The 14 on wrong answers | 13 | | `long-writes-run-out-of-room` |
| 250b6776 | The 2 on real programs, and the 6 on age | 8 | | |
| 250b6776 | The 137 of bugs that were cured before | 133 | | The other four below |
| 798d4d13 | The 14 on wrong answers, and the 2 on real programs | 16 | | |
| 798d4d13 | The five copies below | 5 | | |

| script | why it could not run | the copy |
|---|---|---|
| `long-writes-run-out-of-room` | Its write of 128 MiB was over within the 0.15 s that it waits. The later run, on fewer cores, was slow enough. | It writes 512 MiB. |
| `groups-shed-by-a-reused-id` | Since 5c9c3d82 the preload socket's `Unlink` has one more field. | It sends that field. |
| `read-only-bind` | The same, and it uses release 0.2's attribute. | It sends that field, and uses today's attribute. |
| `lingering-descriptor` | It uses release 0.2's attribute. | It uses today's. |
| `one-connection-fills-a-server` | It connects at level 2. | It connects at level 3. |

The project's own tests for the first four passed at 250b6776. `a_connection_ends_with_the_thread_that_was_vouched_for` stands for the second script. It shows that a dead thread's connection serves nothing, but reuses no id, so only the copy tried the whole case.
`many-flocks` held at 1.9 times, and so is still [at its limit of 2](reliability-0.4.md#what-the-second-check-left-out).

## Late commits, by reading

None needed a change of code. No case below was staged.

| commit | finding |
|---|---|
| d6534664, a scan's batched reads | A batch that began before the overlay forgot is not kept, so no row is stale. A lookup whose inode is in a queued batch does wait behind scans. |
| 3c82201e, small slices of names | The log entry has the slice's size, so replicas of release 0.3 hash the same rows. A pass over names now takes 34 minutes for each GiB. The manual gave only the times for small files, and was mended. |
| cf96ca6e, a ping with a lone message | Release 0.3 takes a ping between any two frames. In the upgrade above, metadata and object servers warned of no connection until the roll-back that must be refused. |
| 3f56617e, four arenas | The soak bears it out. Waits for an arena's lock were not timed. |
| 3e86ab1b, all kept files give way | **The 60 s need not be 60 s of full disks.** A write counts them from its first refusal, and a change from its start. So a call that an outage holds up for a minute, and that then meets a full disk, drops every owner's kept files where a fair cut might have done. No live file is touched. |
| 3aa4cfa1, the relay after a stall | It changes only a call's first route. Any answer of over 0.5 s sets it off, also from a server that is only busy. |
| 720bfd47, a slow link at 0.7 s | Two numbers of a unit test moved with the limit. The test is as strict: it still tries the limit itself and 100 ms more. A server's own sign of a lagging link is a third of that limit, and so moved too. |
| 29d9261d, a listing's names | It sends no answer without its proof, as before. |

A last change lets `a_long_listing_seldom_asks_the_daemon` repeat a trial during which the mount table changed. As we read it, it is **a little weaker.** Its bound is the same, but a second trial finds the attributes cached, and 29d9261d's bug needs a cold listing. A new directory for each trial would close that gap.
