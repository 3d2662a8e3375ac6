# The independent checks of release 0.4

**A record, and no decision.** It is of an earlier release.

The first check followed the bug fixes. [The second](#the-second-check-after-the-redesigns) followed the redesigns. [A third run](#what-the-second-check-left-out) covered what that left out. [The last check](#the-last-check-with-pools-backups-and-undelete) followed the new features.

A model that wrote none of the code recorded programs' calls while nodes failed, and held the record against [the promises](../../testing/promises.md). It also ran the customer's script for each known bug.
The recorder and the scripts are those of [the check of release 0.3](reliability.md), and share no code with `shoal-check`. Every run is listed, and no limit, load or judge was changed.

**The first check's last build, 4fb18095, did not pass.** One of its four recorded runs had a wrong `ESTALE`, and one of the 14 scripts got an old path from `getcwd`. Both concern a directory that another node has moved. No run lost saved data.

All ran on one machine with 32 cores and Linux 7.3, beside the whole test suite, at a load average of 29 to 141. The builds are release builds unless a row says otherwise.

## Recorded runs

Each run has all loads and all faults for 120 s, with over 150 programs on three mounts.

| commit | seed | library | calls | faults | broken |
|---|---|---|---|---|---|
| A development build from before the reviews, run by an author of the code | 4001 | no | 267,620 | 19 | none |
| 37297139 | 4101 | no | 342,944 | 15 | **P33, P66:** 1 torn load |
| 37297139 | 4102 | preloaded | 599,246 | 18 | **P33, P66:** 2 torn loads |
| bb9f6e8b | 4103 | no | 634,447 | 22 | **P33, P66:** 5 torn loads |
| bb9f6e8b | 4104 | preloaded | 632,223 | 17 | **P33, P66:** 2 torn loads |
| bb9f6e8b | 4105 | no | 357,826 | 19 | none |
| bb9f6e8b | 4106 | preloaded | 527,913 | 17 | **P33, P66:** 1 torn load |
| A development build of aa895bfe's cures | 4107 | no | 592,991 | 18 | none |
| 4fb18095 | 4108 | preloaded | 545,720 | 10 | none |
| 4fb18095 | 4109 | no | 296,981 | 22 | none |
| 4fb18095 | 4110 | preloaded | 483,460 | 14 | **P7, P11, P22:** 1 `ESTALE` |
| 4fb18095 | 4111 | no | 572,739 | 16 | none |

In seed 4111 a thread of the recorder failed as it restarted a node, by a race on `/proc`. The run went on to its end.

### `ESTALE` across a partition

In seed 4110 a program listed a tree by absolute paths, while another mount moved one of its directories. Just then a partition cut the program's mount off from three of the four metadata servers, for 13 s. The call gave `ESTALE` after 13.9 s. Nobody was evicted.

This is the product's fault, and is open. By reading, the 10 s in which the daemon tries to have the kernel follow a move (`PATIENCE` in `fuse/src/moved.rs`) also count its waits for a shard. Release 0.3 has the same limit. The case was not staged.

### Torn loads

A load from a read-only mapping showed a cell of 2 KiB that was no one write's. Each such load fell within a write of that cell. The judge allows that only beside a write of the load's own mount.

The product had changed, and not the promise. Release 0.3 dropped a page that another node had changed. The new daemon [patched it in place](../bugs/foreign-change-drops-every-page.md), with a notification for each run of differing bytes,
whenever its node had the file open for writing. The record does not keep the bytes, so a small program loaded one page in a loop, beside 200 synced writes of another mount:

| | writes that were seen torn, with an idle read-write descriptor on the loading node | without one |
|---|---|---|
| ext4 | 0 | not run |
| Release 0.3, development build | 3 | 3 |
| 37297139 | 184 | 2 |
| A development build of aa895bfe's cures | 0 | 1 |
| 4fb18095 | 1 | 0 |

No load had a stale byte, or one that was neither the old write's nor the new one's.
[The cure](../twins.md#two-regressions-that-the-last-checks-found) makes one copy for each page. A load can still meet that copy, so the judge may fail a rare run on it.

## The scripts

| commit | scripts | hold | fail | cannot run |
|---|---|---|---|---|
| 37297139 | The 14 of this release's bugs | 14 | | |
| 37297139 | The 137 of bugs that were cured before | 133 | **`many-flocks`** | 3, below |
| A development build of aa895bfe's cures | `many-flocks`, and the 44 on shared files, eviction, pages and writes | 45 | | |
| 4fb18095 | The 14 of this release's bugs | 13 | **`busy-parent-makes-a-move-stale`** | |
| 4fb18095 | `many-flocks`, `closed-file-lock`, and the 18 on pages | 20 | | |

The seven scripts for Linux 6.1 were not run.

**`busy-parent-makes-a-move-stale` is open.** After the other node's `rename` had returned, `getcwd` gave the old path. The next `open` succeeded in 0.4 s, and `getcwd` was then right.
The `rename` waits for a watcher only for its lease of about a second, and [the move](../bugs/busy-parent-makes-a-move-stale.md) needs all 20 queued creates to pass first.
A copy of the script that stops the metadata servers for 60 of every 62 ms failed in the same way in 4 of 4 tries. Without those stops it held in 6 of 6, which does not undo the failure.

**`many-flocks` found a regression.** With 72,000 holders of a shared lock, one more may cost twice what it does on a quiet file.

| | cost | the last 52,000 opens and locks |
|---|---|---|
| Release 0.3, development build | 1.0 times | 7 s |
| 37297139 | **2.2 times** | 34 s |
| bb9f6e8b, under a profiler | **2.4 times** | 34 s |
| A development build of aa895bfe's cures | 1.1 times | 11 s |
| 4fb18095 | 1.2 times | not noted |

Before each lock the daemon walked all of the file's descriptors, to find those that only a mapping keeps.

**Three scripts cannot run.** Two ask for the preload socket by release 0.2's attribute, which is gone. The third connects as a client of level 2, which is refused. Copies with only that name or level changed hold at 37297139 and at 4fb18095.

| script | the project's test | as strict? |
|---|---|---|
| `read-only-bind` | `the_socket_leads_past_no_mount` | Yes, and it also tries a bound file and a later mount. |
| `lingering-descriptor` | `a_descriptor_whose_close_lingers_holds_up_no_call` | For the bug, yes: its one socket lingers for an hour, and 100 writes must end in 60 s. The script has eight sockets, and a limit of 2 s for each call. |
| `one-connection-fills-a-server` | `a_shard_holds_only_so_many_bytes_for_a_session_that_its_relay_has_lost_count_of` | Yes. It sends the same kind of request, and lets the shard hold 12 of 8 MiB, where the script allows 1 GiB. It counts requests, not memory. |

## What the new documents promise

Beyond the numbered promises, the documents of 0.4 promise these. The recorder judges none of them, nor P78, P79 or the stronger P30.

| promise | checked here by |
|---|---|
| A plain `read` sees other nodes' saved bytes (P30); a running program cannot be overwritten (P78); the time is the last write's (P79) | One script each, with no fault. [`shoal-check`](../loads-for-missed-bugs.md) judges them under faults. |
| `sync` and `syncfs` save | A script |
| A transfer into a mapping keeps its bytes; a writable mapping shows a write before that returns | Four scripts, one of them with a paused server |
| A failed sync of a log loses nothing | A script |
| A silent client holds up a quota for 1.5 s at most | A script with a paused bystander |
| A `read` without its shard fails after 120 s | One trial at 37297139: `ETIMEDOUT` after 120 s. The documents had said 65 s. |
| `EDEADLK`; `fallocate` checks for room; the self-test; the upgrade under running mounts | Not checked here |

## Changed tests

These were checked by reading.

| test | change | verdict |
|---|---|---|
| `recalls_releases_and_peers_find_their_way` (2937b263) | Its lock has term 1, not 0. | As strict. At level 3 a recall of term 0 means a census, so the old lock was no real one. The assertions are the same. |
| `a_server_must_read_the_pledged_level_and_a_client_any_that_is_served` (2937b263) | The oldest client is of level 3, not 1. | As strict. It follows the new rule, and still tries both sides of that bound. |
| `no_truncation_follows_a_start_into_the_log` (a84f36bb) | The fixture's mapping ends before the start. | As strict. A mapping now refuses a start. Without one the start is logged but not applied when the truncation comes, which is the race. |
| `the_pages_of_a_change_that_have_been_dirty_are_told_from_the_others` (a4dc7343) | It replaces a test of the function that was removed. | As strict. It has the same pages and an exact result, and still leaves out the dropped page and the one past the change. |

## The second check, after the redesigns

After 4fb18095 the mount was rewritten, and leases, elections, file locks, listings, splits, quotas and the read cache changed. Another model that wrote none of the code then repeated the check. The last build is f81cbebd.

**Two scripts failed, one on a cost and one on a stall. No run gave a wrong answer or lost saved data.** Every run is listed. No limit, load or judge was changed, and no failed run was repeated on the same build and settings.

All builds are development builds (opt-level 1). They ran two or three clusters at a time on the same machine, beside other builds and tests, at a load average of 40 to 370. So most runs have fewer calls than in the first check.

### Runs under faults

The recorder has all loads and all faults for 120 s. Its runs with five replicas have six metadata servers.

| commit | seed | library | replicas | calls | faults | broken |
|---|---|---|---|---|---|---|
| 937cc84f | 5001 | no | 3 | 179,882 | 20 | none |
| 937cc84f | 5002 | preloaded | 3 | 182,336 | 15 | none |
| 937cc84f | 5003 | no | 5 | 202,840 | 15 | none |
| 205bcdb4 | 5004 | preloaded | 3 | 191,529 | 19 | none |
| 6f44073c | 5007 | preloaded | 5 | 470,010 | 14 | none |
| b76ab0ba | 5008 | no | 3 | 345,657 | 19 | none |
| b76ab0ba | 5009 | preloaded | 3 | 228,086 | 15 | none |
| f81cbebd | 5010 | no | 3 | 414,864 | 22 | none |
| f81cbebd | 5011 | preloaded | 3 | 448,406 | 15 | none |
| f81cbebd | 5012 | no | 5 | 380,256 | 15 | none |
| f81cbebd | 5013 | preloaded | 3 | 450,287 | 20 | none |

| commit | `shoal-check` | seed | calls | faults | broken |
|---|---|---|---|---|---|
| 205bcdb4 | `loads`, all but `running-programs` | 5005 | 288,095 | 11 | none |
| 205bcdb4 | `faults --wide --brief --count 25 --preload` | 5006 | 154,821, and 50,000 files of checkpoints | 42, with the drains | none |
| f81cbebd | `stale-caches` | It takes none, and refused a first call with one. | 470,328 | 8 | none |

### Runs of the scripts

| commit | scripts | hold | fail | cannot run |
|---|---|---|---|---|
| 937cc84f | The 14 on wrong answers | 14 | | |
| 937cc84f | The 5 on real programs, failures and reads | 3 | **`real-ranks-cost-more`, `power-cut-waits-for-one-server`** | |
| 937cc84f | `power-cut-waits-for-one-server`, with `SHOAL_REPLICAS=5` | 1 | | |
| 937cc84f | Cured before: the 4 on shared files, and 6 on eviction | 10 | | |
| 205bcdb4 | Cured before: the last on eviction, all 49 on names, pages and writes, and 8 on users | 58 | | |
| 6f44073c | Cured before: the other 11 on users, all 8 on wrong answers and local users, and 2 on faults that last | 18 | | 3 |
| 6f44073c | The 6 on age | 6 | | |
| b76ab0ba | The first 3 on wrong answers | 3 | | |
| f81cbebd | The 14 on wrong answers | 14 | | |
| f81cbebd | The 2 on real programs | 2 | | |

**`real-ranks-cost-more` failed in one of two runs.** A new netCDF-4 file took 3.03 requests without HDF5's locks, and the limit is 1.5 times the benchmark's 2.01. [Its floor is three](../real-programs.md), so a few renewals or repeated lookups decide the outcome.
At f81cbebd it took 3.02 and held by less than 0.01, which does not undo the failure.

**`power-cut-waits-for-one-server` fails with the default of three replicas.** After 90 s, 6 of 16 shards still waited for an operator, against P7's 60 s. The documents say so, and offer five replicas. With five, the listing came after 7 s.

**The three scripts that cannot run** are [those of the first check](#the-scripts). Copies with only the attribute's name or the handshake's level changed hold at f81cbebd. A first copy of `one-connection-fills-a-server` changed the wrong number, and could not run either.

### What was not checked

- 48 of the 137 scripts of cured bugs: all on replicas, objects and bounded work, and three on faults that last. Nor were the seven for Linux 6.1 run, or the two on missing features.
- The other scenarios of `shoal-check`, among them `upgrade` and `recovery-storm`, and any release build.
- These new promises: soft limits and default quotas, `df` in a project, what a scan tells during a failover, a change of the replica count under load, hot fragments, and the replacement of a silent server in 0.9 s.
  The recorder meets delegations, short leases, splits and the read cache only by its usual loads. It triples the limits of 2 s, and holds them only beside one fault alone.

### Tests that changed last

| test | change | verdict |
|---|---|---|
| `whole_writes`: the ring (432901fd) | It waits for the completion. | As strict, by reading. It no longer reads an empty result. |
| `a_large_write_goes_on_though_the_writes_that_wait_for_it_have_all_their_users_memory` (432901fd) | The threads are made before the stall. | As strict, by reading. The same 300 writers still wait in the kernel before the stalled write goes on. |
| `the_servers_count_the_same_requests_as_from_a_real_mount` (71fdb2f2) | Both doors lose their locks before each scene. | As strict, by reading, since the counts must still be equal. It now compares one starting state, where chance chose between two. |
| `a_read_that_an_eviction_overtakes_shows_a_commit_whose_answer_was_lost` (b76ab0ba) | The read comes 100 ms later. | **No guard.** It passed with [its bug](../bugs/read-misses-commit-at-eviction.md) put back. A plain read now asks its shard and fails, and so is made again anyway. |
| The same (d13f21a6) | It reads beside writers, with no delay. | As strict as at first. The checker proposed this form, and saw it pass without the bug and fail with it. |
| `netcdf4_calls_cost_what_the_librarys_do_for_a_new_file_and_an_old_one` (d13f21a6) | A real mount's writings are made again, up to ten times, if one had a `getattr`. | **Weaker,** by reading. A `getattr` in every writing still fails. One in half of them passes about 19 times in 20, and hides that writing's other requests. That a missed hint causes it is inferred, and the test does not check that. **The change was therefore undone.** The test failed once in its strict form, with two suites on the machine, and can again. A cure needs the daemon to count the hints that it misses. |

## What the second check left out

The model that ran these also wrote the cures of [the sandboxed open](../bugs/guess-refuses-a-sandboxed-open.md), [the missed hints](../bugs/busy-node-misses-hints.md) and [the silent delegate](../bugs/silent-delegate-holds-free-locks.md), so it is no independent check of those. The load average was 15 to 105. Every run is listed.

**Two scripts failed, both on a ratio of costs. None gave a wrong answer or lost data.**

| build | run | hold | fail | cannot run |
|---|---|---|---|---|
| ce697046, release | All 137 scripts of bugs that were cured before | 134 | | [The same 3](#the-scripts), whose tests pass |
| ce697046, release | `many-flocks`, twice more | 1 | **1** | |
| 12fe3728, development | The 124 tests of `make test-kernel`, under Linux 6.1.0-61. Its runner was called directly, and took 22 minutes with four and then nine machines. | 124 | | |
| 12fe3728, development | The two tests of an upgrade from release 0.3 under running mounts | 2 | | |
| 12fe3728, development | `real-ranks-cost-more` | | **1** | |
| 90c4ddff with 53b35339 and f11bf9ff, release | `make demo`, with 80,000 files read back | 1 | | |
| The same | The 14 on wrong answers | 14 | | |
| The same | The 7 for Linux 6.1 | 7 | | |
| The same | `lone-sqlite-asks-the-shard`, `lost-lock-counter`, `lost-lock-sqlite-staged`, `closed-file-lock` | 4 | | |
| The same | `many-flocks`, three times | 2 | **1** | |

**`many-flocks` now sits at its limit.** A lock and an unlock on a crowded file may cost twice what they do on a quiet one. The first build gave 1.4, 3.1 and 1.8 times, and the last 1.9, 2.2 and 1.9. The later runs were made in pairs, to see whether the 1.9 was a regression.
By reading, delegations have halved the quiet file's cost: its unlock is local, so it takes one synced request where the crowded file takes two. The cost does not grow with the crowd: one run gave 2.0 times with 20,000 holders, and 1.9 with 72,000. This is open.

**`real-ranks-cost-more`** took 3.05 requests for a new netCDF-4 file, against a limit of 3.03. The cause is that of the second check.

## The last check, with pools, backups and undelete

After ce697046 came pools, backups, undelete and the library's small reads. Votes, delegations, lookups and rebuilds changed too. A model that wrote none of the code then repeated the check, at b7d94c7e, after the reviews' fixes at 3458a3a3, and after a last fix of the library's `statx` at d3526e7a.

**No run broke a promise that it judged, and no script failed.** Every run is listed, and no limit, load or judge was changed. All builds are development builds, with three replicas. The load average was about 20 to 130.

### The recorder's runs

Each has all loads for 120 s.

| commit | seed | library | kinds of fault | calls | faults | longest call | broken |
|---|---|---|---|---|---|---|---|
| b7d94c7e | 6101 | no | all | 265,541 | 15 | 21 s | none |
| b7d94c7e | 6102 | preloaded | all | 340,126 | 18 | 13 s | none |
| b7d94c7e | 6103 | no | all | 414,582 | 16 | 49 s | none |
| b7d94c7e | 6104 | preloaded | all | 344,418 | 20 | 46 s | none |
| b7d94c7e | 6105 | no | all | 524,888 | 22 | 11 s | none |
| b7d94c7e | 6106 | preloaded | all | 351,622 | 18 | 43 s | none |
| 3458a3a3 | 6107 | no | all | 288,950 | 25 | 11 s | none |
| 3458a3a3 | 6108 | preloaded | all | 262,734 | 18 | **61 s** | none |
| 3458a3a3 | 6109 | no | all | 359,808 | 15 | 39 s | none |
| 3458a3a3 | 6110 | preloaded | all | 358,285 | 20 | 34 s | none |
| 3458a3a3 | 6111 | no | one silent mount at a time | 373,799 | 5 | 42 s | none |
| 3458a3a3 | 6112 | preloaded | the same, or one killed role | 363,763 | 6 | 37 s | none |
| d3526e7a | 6113 | no | all | 391,238 | 10 | 31 s | none |
| d3526e7a | 6114 | preloaded | all | 402,179 | 10 | 7 s | none |

In seed 6108 an `open` took 61.4 s, and succeeded. The judge counts P7's 60 s only while no fault is on, so it passed. A passing run's record is not kept, and the wait was not traced.

The first ten runs judged neither P16 nor P48, which need a silent mount with no other fault. Seeds 6111 and 6112 judged them on 503 and 3 calls, against the tripled limit of 6 s. They also waited 150 s, and found no orphan.

### The scripts at 3458a3a3

All 14 on wrong answers, both on missing features and both on real programs hold, in one run each. In `real-ranks-cost-more` a new netCDF-4 file took 2.2 requests, and the benchmark's 2.0.

### The new features' promises

The recorder uses no pool, backup or undelete. So the checker wrote a small program that uses them all at once for 120 s, on two pools of six servers and two mounts. Every few seconds it killed or paused two servers of different roles, for 1 to 5 s.
It ran as root, and hurt no mount, link or disk. It ran once each at b7d94c7e and 3458a3a3, with seeds 6151 and 6152, and is not in the repository. The counts are the sums, with 64 faults.

| promise | checked | broken |
|---|---|---|
| A migration changes no byte, time or mode, while programs read and write | 136 migrations, beside 3,619 reads of unchanged files and 691 overwrites | none |
| A preloaded `pread` sees what any mount had closed before it, and nothing torn | 434,674 reads of those overwrites. How many stayed in the process was not counted. | none |
| An undelete brings a tree back, with its files' bytes, inode numbers and modes | 894 files, from the other mount. Their bytes were read again after 75 s or more. | none |
| A backup runs beside jobs and failovers | 43 backups all succeeded. | none |
| The latest backup finds the objects of unchanged files | 2 restores, each after 50 s of further migrations and 75 s for collection. `fsck` found no flaw, and 24 files were compared. | none |
| A repair harms nothing beside jobs, and refuses while a server is out of reach | 51 repairs found nothing to mend, and 12 refused. | none |

### Where the documents promise less than the numbered promises

These come from reading.

- **P48** lets a lock count as held if the silent client let it go in its last second. [The semantics](../../docs/use/semantics.md) add a new file that it never locked, and up to 30 s after a failover.
- **P13 and P11:** [the known issues](../../docs/known-issues.md) say that `fsck --repair` can give up data that a stopped server has, and that a repaired file can read as zeros in place of `EIO`.

### What the last check left out

- The recorder judged 58 of the 79 promises. It judged no call for P9, P14, P17, P26, P36, P47, P52 to P54, P63, P65, P67, P69, P71 to P74, or P76 to P79. The scripts try P78 and P79 with no fault.
- New promises on pools and data: spilling, layouts by extent, moving a server, the order and pace of rebuilds, spinning disks, and the scrub of the index.
- On backups: the bound on retained objects, a repair of real damage, heirs, and `resume-collection`.
- On undelete: rights, quotas, expiry and full disks.
- Confirmed votes, which need five replicas. `O_TMPFILE`, birth times, `chattr +i` and file handles ran only in one script, with no fault.
- The scripts of cured bugs, of age and of failures. So this check says nothing new of `many-flocks` or `power-cut-waits-for-one-server`, which failed above.
