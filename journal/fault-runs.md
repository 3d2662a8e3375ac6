# Fault runs, up to 80c1e88

**A record, and no decision.** It is of an earlier release.

Every run of the fault harness and the simulator that was recorded before writes were [locked by range](write-locks.md), the
failures too, as it was written down then. "The latest check" is that of 80c1e88. [How the checks work](../testing/README.md),
[the bugs that they found](bugs-found.md) and [the present results](results/reliability.md) have pages of their own.

The harness was written from the promises, by people who wrote none of the file system; those who added the later scenarios had read it.

## The check of 80c1e88

These are all the runs of 80c1e88 by somebody who wrote none of the file system, on one machine of 32 cores, with a release build and default timeouts.
**All passed.** The check before, of bb41e48, [did not](#earlier-failures).

The runs with limits of a few seconds had the machine to themselves. Its host took up to 5% of its time.

| run | |
|---|---|
| `recovery-storm` on one disk, three times | slowest create 3.70, 3.82, 3.74 s; slowest close 4.84, 4.88, 4.66 s |
| `stuck-holder` | longest conflicting call 1.51 s; longest of 80,000 others 0.02 s |
| `rush` | all sessions open in 10.7 s; no election or eviction |
| `benchmarks/crowded-cores.sh` on tmpfs | slowest close 75 s; no error, election or eviction |

The long runs ran side by side, at a load average of up to about 140, while the host took 8 to 15%.

| run | calls | longest stall |
|---|---|---|
| `faults --count 200 --seed 31`: 227 faults | 1,460,367 | 13.6 s |
| `faults --count 60 --brief --seed 62`: 68 faults | 249,017 | 13.6 s |
| `faults --wide --preload LIBRARY --count 80 --seed 61`: 125 faults and changes of servers | 665,061 | 13.7 s |
| `live-writers`, and with `--preload`: 20 faults and about 130,000 looks at open files in each | 359,863; 343,819 | 8.9 s; 8.3 s |
| `system-calls`, and with `--preload`: 20 faults | 326,891; 507,988 | 3.2 s; 3.5 s |
| `shared-files`, and with `--preload`: 18 faults | 849,382; 931,233 | 3.2 s; 3.2 s |
| `contention`, and with `--preload` | 63,711; 87,280 | 1.3 s; 1.3 s |
| `stale-caches`: looks at a cached file, and the longest change | 424,779 | 8.6 s |
| `managers-away` | 78,948 | 2.1 s |
| `scarce-locks`: 12 faults | 322,355 | 5.1 s |
| `attrition`: the lost were replaced in 65 s, and all was even 3.4 s after their return | 76,741 | 3.1 s |
| `vouch`: 0.3 s from the word to service | 9,599 | 2.1 s |
| `benchmarks/thin-link.sh`: 1,500 clients, 31,500 files, no error or eviction | | |
| `shoal-sim`: 10,000 seeds, a third each from 600,000, 1,600,000 and 2,600,000; 121,411 faults | 13,842,593 | |

The 227 faults were these. All managers were also killed together 8 times, and all servers 3 times. Most
faults last up to 8 s, some 40 or 75 s, and an episode has up to seven.

| fault | manager | metadata | object | client |
|---|---|---|---|---|
| kill | 2 | 8 | 6 | 8 |
| pause | 3 | 15 | 5 | 8 |
| partition from all | 2 | 14 | 6 | 9 |
| partition from some | 2 | 6 | 6 | 8 |
| one-way partition | 2 | 6 | 6 | 9 |
| old disk | 2 | 10 | 5 | |
| empty disk | 2 | 9 | 4 | |
| full disk | 2 | 6 | 6 | |
| slow disk | 2 | 6 | 4 | |
| flipped bytes | 2 | 5 | 6 | |
| wall clock jumps by 45 s to 400 days | 1 | 5 | 5 | 3 |

That run also checked 390,000 checkpoint files, 116,236 reads, 86,532 appends, 1,983 long listings
and 17,070 holds of a lock. The longest way back to health was 6.1 s.

The [rules for silent and slow writers](locks.md#ask-first) were tried by hand, beside the long runs.

| what was done | what another mount saw |
|---|---|
| A mount with unflushed bytes is stopped for 0.8, 1.0 or 1.3 s, 30 times each | The bytes, every time |
| It is stopped for 3 s, 3 times | The file without them, after 1.5 s; and with them after the close |
| All object servers are stopped for 2, 5 or 10 s during a `close`, 5 times each | The bytes, every time, once the servers woke |
| They are stopped for 20 s, once | The file without them, after 15.0 s; and with them after the close |
| A mount with writes to 200 files is stopped, or killed, before an `ls -l`, `cat`, `rm`, `mv` or `truncate` of them all | No error, and none of those writes, even after it woke. **The longest call took 1.52 s**, and a whole command 1.6 to 4.1 s |

## The recovery storm

In each run the dead server's share of the unanswered creates was about 50,000. All 403,200 files were
made once, with no error. `fsck` found orphans at first, and none 12 s after the eviction. By the
logs of 3e18e83, there were only four elections, for the dead server's two shards as it died and returned, and three evictions,
for the two dead writers and the harness's own abandoned session. The strike comes with 99% of the creates unanswered,
so it tries resending hard, and the survival of answered creates little.

The times run from the barrier, with all 19,200 clients and all servers on the one machine, and little of
them is the death's ([journal](failover.md#where-a-storms-time-went)). With all servers on one disk the closes
missed the limit until 6440743, at 5.3 to 9.7 s ([journal](one-disk.md)), and **the margin is thin**. These runs had one disk, and a machine to themselves.

| commit | by | the host took | slowest create, s | slowest close, s |
|---|---|---|---|---|
| b4e805f | an author, on another machine | (idle) | 3.38, 2.74, 3.01 | 4.11, 3.43, 3.64 |
| d0dfa8f | an author, in turns with the next | 1 to 5% | 4.37, 3.39, 3.61 | **5.15, failed**; 4.57, 4.74 |
| 80c1e88 | the same | 1 to 5% | 3.72, 4.18, 3.73 | 4.57, 4.71, 4.59 |
| bb41e48 | the check before the latest | 4 to 5% | 3.69, 3.86, 3.64 | **5.14, failed**; 4.70, 4.84 |
| 80c1e88 | the latest check | 2 to 3% | 3.70, 3.82, 3.74 | 4.84, 4.88, 4.66 |

Nothing in 80c1e88 was meant to make it faster than bb41e48, so expect it to miss now and then.
Beside other work the closes miss more often, on tmpfs too: 6 of 16 runs of earlier commits did, by up to 1 s, and all do if it
takes two thirds of the cores.
On a machine whose host took a third of its time, a failover in mid-checkpoint took 9 to 13 s, not 3 to 4.
Under a light load, a silent death stalls creates for 2 s ([journal](failover.md)).

**On separate machines the creates held the limit, and the closes did not** (3e18e83; 8 metadata servers of 4 cores, and
`shoal bench checkpoint` with the same 19,200 clients on 18 machines). One server was frozen 0.23 s after the
barrier, then cut off and its power cut. The slowest create took 4.82 s. The slowest close took 7.80 s from the barrier, with
seven servers doing the work meant for 32. No client saw an error, and every file was read back. No writer died in that run.
At 3c76dcc the figures were 4.40 and 8.43 s. With 32 servers they are 2.44 and 2.76 s.

## Earlier failures

**At bb41e48 seed 2,601,417 gave a wrong answer**, one of 5,123: a `stat` had an old mode with a newer size. It passes at 80c1e88.
One storm in three missed its limit, as above. `stuck-holder`, `rush`, `crowded-cores.sh` (93 s), both forms of `live-writers`,
`scarce-locks` and the trials by hand had passed; the rest was cut off.

**b4e805f was checked on a starved machine**, whose host took 30 to 55% of its time. No `shoal-check` gave a wrong answer or lost anything, but limits of time were missed.
All five storms of ba7e126, just before it, failed (closes 10.5 to 12.9 s), as did two of 503cc0a, which had passed on a machine with all its time.
`rush` failed at both, as servers were declared down, and passed after a fix to the managers. `scarce-locks` once could not fill its shard in time.
`crowded-cores.sh` three times was not done in 200 s. Both runs of `live-writers` failed because the judge took 400 opens, writes and closes in a row for one call;
it now holds each write to the 60 s, and all the opens together, and all the closes, and by that the same records pass.

`make test` failed four tests there: one by that judge, two as `fsx` outlasted a guard against hangs (15 minutes, now 45), and in one
**a `stat` missed a live writer's bytes**. At d0dfa8f, also starved, it failed two: such a `stat` again, which is [now cured](locks.md#ask-first),
and the count of creates in flight. That count depended on one second, and now has up to ten trials; a review saw it fail with 19 of the 20 creates allowed.
With half of every core taken in bursts, 169 of 170 cluster tests passed at 28ddfd0 (`fsx` was left out). The short storm struck its server too late
to count, broke no promise but the limit of time, and was left unchanged.

The check before those ended with 6cf88d7 and be9bdec, which passed all their long runs. It began at 87da1ac, with a new scenario, `live-writers`.
That gave **wrong answers on three commits in a row**
([journal](locks.md#judged-at-last)). No acknowledged data was lost.

| commit | what was run | |
|---|---|---|
| 87da1ac | `live-writers`, with 4 faults and with 20 | **4 of 209,000 looks missed a live writer's bytes** |
| 87da1ac | `recovery-storm` beside builds and tests, three times on one disk and once on tmpfs | creates 4.73, 3.21, 4.36 and 3.11 s; closes **5.74**, 4.04, **5.17** and 3.70 s |
| e9d2230 | `live-writers` twice; then with no fault, and with a file added that all clients follow | passed; then **189 of 26,000 looks missed** |
| 503cc0a | `live-writers` twice | none of 976,000 missed, but **one read ended in bytes that nobody wrote** |
| 503cc0a | `benchmarks/crowded-cores.sh` | no election, but **4 clients were evicted**, and 43 of 40,320 files failed and stayed empty |

Most scenarios had been run before on 49a0404, 8239d56, 3e18e83, e66f3d0 and 9723f1e, with about 475 random faults each, and
earlier commits had over 1,800. All that they found is [listed](bugs-found.md). These were the worst, and each passed, unchanged, after its fix.

- At 65b3b87, `faults --count 60 --brief --seed 3` **lost a file**, to two bad disks of one group. One
  server met flipped bytes and started empty, 0.6 s before a second was put back on an old disk, while the
  third was cut off. A server with a damaged table now keeps its log ([journal](damage.md)).
- At 1c00566, in `faults --wide --count 80 --seed 2`, **a server never caught up** after a full disk
  ([journal](store.md)).
- At 9ef4463, in `faults --wide --count 80 --seed 5`, **writes stalled for 34 s**, until the managers were
  back. Servers now pass maps on ([journal](absence.md)).
- At 5c401f6 **`rush` failed**, with 32,967 evictions ([journal](deputies.md)).
- At 49a0404 and 8239d56 the storm's closes on one disk **missed the limit**, at 6.48 and 6.69 s.
- At 49a0404 **seed 103185 gave a wrong answer**: a `chmod` of a split directory was applied, but returned `ESTALE`.
- At 3e18e83 **seed 140991 lost an acknowledged create**, to one old disk just after a shard had moved. A member that had been
  removed helped to elect one who had missed the move. Reviews of that fix, and of the next, found more such stories, so that
  **e66f3d0 and 9723f1e could still lose entries**, though they passed every run ([journal](rejoin.md)).

Two fault tests were themselves wrong. Each was replaced, and somebody else found the new one as strict.
The storm's trigger once struck too late to count (5d34397). The test of a lost table beside an old disk
expected recovery even where that table was the last copy of some entries; such a group must now wait and
lose nothing, and none of the test's former seeds has that excuse (ea07999, 0497fec). One test's limit, for
noticing an idle link's death, was for a time 12 s, and is back at 3.6 s ([journal](connections.md)).
The search that lies in wait for moves gave a group 60 s to settle, and five seeds, which had large tables to send, took longer. It now
requires service within those 60 s, and allows more only for the sending ([journal](rejoin.md)).
The test of full disks counted on no server ever being slow, and now judges what the disks hold ([journal](data-path.md#bugs-and-wrong-guesses)).

## A search that gave up

At 0ef7f310, later than the other runs here, `random_overlapping_faults_cost_only_time` failed on a loaded machine: Porcupine did not
decide one arena of 673 calls in its 60 s. A wrong answer could look the same, so the saved history was judged again. **It is linearizable.**

A mount was killed during an `rmdir`, and its client's next nine changes each failed at once. All ten have an unknown outcome, so each may take effect
at any later time, and each can double the search. Leaving such a call out is the same as putting it last, which the model always allows.

| judge | calls of unknown outcome in the arena | verdict | search, on a busy machine |
|---|---|---|---|
| 0ef7f310 | all ten | gave up | 60 s |
| 0ef7f310 | none | no order explains a listing | 0.48 s |
| 0ef7f310 | the `rmdir` alone | linearizable | 0.10 s |
| new | all ten | linearizable | 0.67 s |

The new judge searches without such calls first, and adds one after each refusal, the longest first. Its last search is the old one.
The model, the workload and the 60 s, which all searches share, are unchanged. It finds no promise broken in the run's whole history.
We did not take a call that fails at once to have done nothing, since the record cannot prove that.

Both judges were given 60 altered copies of the arena, each with four unknown outcomes, and 45 of them with an answer changed or delayed.
They accepted the same 29 and refused the same 31. The added searches have a cost: the accepted copies took 27 s in all instead of 13
(at worst 2.2 s instead of 0.19), and the refused ones 229 s instead of 155. A wrong history with ten unknown outcomes can still fail as "the search gave up".

## By hand

At 3e18e83, beside its other runs. Nothing was lost or wrong.

| what was done | what happened |
|---|---|
| One of 8 metadata servers is killed, or frozen, 5 s into a lasting load of 800,000 files of 4 KiB, when followers may have put off most | No error, and each file read back right. The longest create with its close took 3.0 s, and 4.2 s; before the fault, 1.2 s. |
| All three metadata servers are killed on full ext4 disks, 9 times, under load. Space is freed before the kill, after it, or only after a start | 79,000 acknowledged changes held, and no log was set aside. Three of the kills left an [empty last file](one-disk.md#bugs-found). Once, no server would start until there was room. |
| The leading manager and a metadata server are killed, or frozen, while 9,600 sessions open | All were open 2.2 s, and 3.9 s, later. No error, no eviction, and no session left behind. |

## Power loss

On virtual machines that lose every write that was not synced, with four mounts and four library clients
recorded beside checkpoints. The machines ran managers, metadata servers and object servers side by side.
**These runs are of earlier commits**, and were not repeated.

| commit | machines | losses of one | of all | calls | promises broken | longest stall |
|---|---|---|---|---|---|---|
| 3c76dcc | 3 | 6 | 3 | 218,402 | none | 10.9 s |
| 9ef4463 | 3 | 3 | 4 | 111,000 | none | 8.5 s |
| 49a0404 | 4 | 4 | 4 | 151,366 | none | 6.7 s |
| 3e18e83 | 4 | 4 | 4 | 100,910 | none | 5.1 s |

`fsck` then found no dangling name and no missing object. The last two runs were made by an author of the code.

## The simulator

Its [journal](simulator.md) has the runs of earlier commits: 30,000 seeds, with 132,000 faults and
13.6 million calls in each 10,000, and 4,000 more that lose a table each, on average. Decoders are [fuzzed](fuzzing.md).

## What those checks did not cover

- A process whose heartbeat thread gets no core for a second, or for 30, cannot be told from a paused one. With 52 servers and 480 clients on one
  core (`benchmarks/crowded-cores.sh`) that no longer happens in our runs, though the job is often not done in the script's 200 s. That thread has waited up to 1.2 s for a lock ([journal](starving.md#the-locks)).
- The simulator has no threads, and `shared-files` has faults one at a time, none of which strikes a mount. It does not
  `write` into a mapped page, which was tried by hand. `overlapping-writes` has faults one at a time too.
- On [kernels before 6.6](../docs/admin/sizing.md#kernels), `shared-files` opens half of its files with `O_DIRECT`, and judges those in full. Of the
  others it lets a read show part of a write that it overlaps in time. Linux 5.14 has not been run.
- `rush` runs on one machine, so its managers are short of CPU but not of network. `thin-link.sh` counts evictions on a
  crowded link ([journal](crowds.md)). No server fails during `rush`; that was tried only by hand, with half the clients.
- In `attrition` no further fault strikes while the copies are being made again; `faults --wide` does that to drains.
  Nothing replaces a manager that is gone: somebody must start it again, on an empty disk if need be.
- In a wide search of one group, 4 of 4,800 seeds need 63 to 73 s, and not the minute allowed, until every copy has caught up ([journal](rejoin.md#what-the-review-left-behind)).
- Torn sectors, and disks that lie about syncing.
- The storm's 5 s on a busy machine, or for its closes on 8 separate servers. Even on a quiet machine the closes can miss it, as above.
- No scenario judges the [rules for silent and slow writers](locks.md#ask-first): that one who answers within 1.5 s is seen, and that a reader waits
  for a slow commit, but for 15 s at most. They have stories in the simulator, and the trials by hand above.
  Nor does any judge a client whose process runs while its work is stuck, or the options of a mount.
- That **a `stat` is one snapshot**, its mode and size of one instant, is not among the promises that `shoal-check` judges; the simulator judges it.
  It [does not hold](../docs/use/semantics.md#bytes) if other threads of the same client do a `chmod` and a write during the call. By the code, it also need not with another
  client's `chmod`, if the `stat` is overtaken four times running, or its thread stalls just as the overtaking write is committed. Those two were not tried.
- On real processes: delayed or reordered packets, and drift of the
  monotonic clock. The simulator has them.
- Damage beyond the redundancy: two metadata logs of one group, or three object servers, at once.
- The faults interrupted only 16 writes in the three random runs of 80c1e88. "Dropped whole" rests more on
  `stuck-holder` and the data tests.
- Under random faults nobody maps a file or runs as another user than root, no server is forgotten, and
  no file is over 25 MiB. On real processes locks run short only in `scarce-locks`, on one shard, with faults one at a time.
- No real process has met a member that missed a whole move beside an old disk; a search of one group and eight stories have. If
  both other copies are then lost, the shard waits for ever, vouch or not.
- `faults` does not aim a kill at a full disk. That has two tests of one log, and the runs by hand above.
- A lost table beside an old disk is tried on one group, and not with whole clusters or while the group
  moves.
- `shoal-check` does not judge groups, sticky and setgid directories, times that nobody set,
  a signal to one who waits for a lock, or that a call with no server
  gives up after 120 s. They have [tests](../docs/use/semantics.md) of their own, few of them under faults.
- `live-writers` has only small files with one writer each, faults one at a time, and no partition.
  It cannot tell whose relay a silent server was, so it lets a reader pass over any writer then.
- A live writer should still be missed if its shard's leader and then its relay fail within about two seconds. That was reasoned, not tried.
- The managers are never all away for more than 80 s. If every server that had their last map dies with
  them, reads of what a client wrote under it can wait for their return.
- The review left [some limits open](review.md#open).
- The judge lets `ESTALE` and `ELOOP` pass among racing moves of directories.
- Runs of more than about half an hour, and any kernel but Linux 7.3, except for `make test-kernel`.
