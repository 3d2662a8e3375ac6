# The check of write locks and credit

**A record, and no decision.** It is of an earlier release.

Somebody who had written none of the file system listed its promises, read the judges, and ran them, on three commits in turn.
[Packs, quotas and upgrades](last-round-check.md) came later, and had a check of their own.

## Reading the checks

| found | done |
|---|---|
| Nothing flipped bits on the wire under load. | `flipped-bits`. With the checksum ignored it breaks `Durable` and `Available`. |
| No real object server's disk ever returned errors under load. | It is the eighth kind of `partial-faults`. |
| A planted bug no longer applied. | Mended. |
| A slow link or disk has stories and a benchmark, but no judged record beyond `faults`' slow syncs. Local users and bounded work have tests, with no faults. | Left. |

Changed tests were read a second time. 15d8aca takes 95% of the writer's deadline, which is right, as a simulated clock may gain 4.5%; it also
confines misses to one relay, which is stricter. ba9dc39 only splits a test. f62a71a excuses a reader after a silent metadata server, as the new
contract does, and adds looks that nothing excuses. c684d26, 5c3d3f8 and 8325311 are as strict as before, or more.
The two stories of `the_dead_nodes_of_a_job` can fail, but are **weaker** than the one that they replace: a serial `ls -l` after a job's nodes died
took under 2 s, and may now take until their eviction. That came with deleting the broadcast of silence, and has [since been cured](loose-ends.md#ls--l-after-a-job-has-died).

## 559cec4

12,000 seeds, 2,000 of each family, and 24 runs on real processes with 660 faults and changes of servers.

| failure | cause | cure |
|---|---|---|
| Seeds 4000005, 4000029, 10000394: **a `stat` stayed stale** | Two replies crossed. The earlier told the client to give a lock up, which it did at the later one's stamp. It then kept the earlier one's grant of that same lock, having decided beforehand that the grant counted. The shard no longer knew of the lock, and never recalled it. | 6e536e9 decides afterwards. |
| Seed 4000166: **a `stat` had a new mode with an old count of links** | An answer that its own client's `chmod` had overtaken was brought up to date in all but its links. | e7c3691 |
| Seeds 10001055, 10001758: **a client stalled for as long as a partial fault lasted** | Its packets to its relay were lost. The shard's repeated recalls still arrived, so the connection never fell silent. | ce3b6b7: a relay that sends recalls and answers nothing between two heartbeats is left. |
| Seeds 4001080, 4001488: an orphan stayed | A truncation's compaction never abandoned what it had stored in vain. | 2b759f7 |
| `faults --wide --preload`, seeds 74 and 75: calls took 106 and 60.5 s | [An eviction starts afresh](#an-eviction-starts-afresh). | **None.** |
| Seed 4001039: a reader passed over a writer too soon, said the judge | The writer was asked, began a slow commit, and was cut off 227 ms later, before the recall's first repeat. So it *was* silent for the deadline. The judge counts from the fault, and allows 200 ms. | None. Allowing more would weaken the judge for all seeds. [The judge was right](loose-ends.md#two-seeds), we later decided. |
| `overlapping-writes`, seeds 70 and 71: an `EEXIST` | An actor that had been killed made its directory again, as it is meant to. The judge had lately stopped excusing that. | af26343 accepts it only after an earlier `mkdir` of that name. |
| `overlapping-writes --preload`, seeds 71 and 72, on Linux 7.3: 24 files had a **size that was too small** | In each of the 16 that were told in full, another thread of that mount was making the file longer with `ftruncate`. Linux 7.3 then [tells the size that it last knew](../docs/use/semantics.md#bytes). 6.18 passed. | None for the kernel. 34c4ada leaves those sizes unjudged from Linux 7 on, about 130 a run, as `shared-files` does in its way. |

The first three cures each have a test that fails without them. My wrong guess was that 4000166 and 4001039 were the first bug again.

Four metadata, eight object and three manager processes also ran on four virtual machines that lose what was not synced. Each lost power once, and all
together four times, under 4 mounts, 4 library clients and 48 small checkpoints. The record of 384,776 calls broke no promise, and the longest stall was 5.5 s.
The output of its `fsck` was not kept.

### An eviction starts afresh

A new leader of the managers knows nothing of when each session was last heard, so it gives all of them another 30 s. That used to hold up only
those who waited for a `flock`. Now every other writer of a dead client's file waits too. In seed 75 a client was killed, the managers had elections 20 and 30 s
later, and it was evicted after 60 s. In seed 74 all managers were killed after 18 s, for 41 s, and again after 70 s.

No answer was wrong. A cure must let silence outlast a leader: the relays could tell how long ago they heard a session, but its lease is also renewed by
the managers directly, and that is not logged. We did not change what a lease rests on during the check. It has [since been cured](eviction.md#silence-that-outlasts-a-leader), another way.

## 34c4ada

The same seeds: only 4001039, 4001080 and 4001488 failed. Of 21 runs on virtual machines with Linux 7.3, with 465 faults and changes of servers, 19 passed, all three of
`overlapping-writes` among them. Seed 74 of `faults --wide --preload` stalled as before, and **both it and seed 75 kept an orphan** past the 120 s; at 2b759f7 neither does.

On one busy machine `stuck-holder` passed (1.52 s), as did `rush` (sessions open in 8.75 s). `recovery-storm` **missed its 5 s**, at a load average of 36 to 46 on 32 cores:
the slowest create took 7.45 s and the slowest close 11.3 s. All 403,200 files were right. `scarce-locks` once could not fill its shard in time, at a load of over 200, and was cut off after 500 s.

## 2b759f7

**No run lost data, and the system gave no wrong answer. Two limits of time were missed.**

| failed | what happened |
|---|---|
| **A stall of 60 s at most** | In two runs of `faults --wide`, appends and range locks waited 107 and 76 s for a writer that had been killed. [Its eviction starts afresh](#an-eviction-starts-afresh) at each election of a manager. That has [since been cured](eviction.md#silence-that-outlasts-a-leader). |
| **The recovery storm's 5 s** | The slowest close missed it in all three runs, beside a test suite. The creates held it. It was not run on a quiet machine. |
| `scarce-locks` | The busy machine twice could not fill the shard in 180 s, so 4 of its 12 faults were not dealt. Its record broke no promise. |
| Seed 4001039 | The judge says that a reader passed over a writer too soon. The writer had been silent for the whole deadline, but from [before its fault](#559cec4). |
| Seed 2000963 | Not judged: the search for an order of its calls had not ended after 13 minutes. |

### Real processes

A release build on one machine of 32 cores with Linux 6.18, eight clusters at a time beside the test suite, at a load average of up to about 400.
There were 358 faults, and 30 additions, drains and returns of servers. *Preloaded* is with `--preload`.

| `shoal-check` | faults and changes | calls | longest stall, s |
|---|---|---|---|
| `faults --count 40`, seeds 71, 72, 73 | 45, 44, 48 | 954,148 | 41.7, 40.4, 13.2 |
| `faults --wide --count 30`, seeds 74, 75, preloaded | 48, 51 | 560,214 | **106.5, 75.6** |
| `partial-faults --count 16 --seed 71` | 16 | 394,701 | 4.5 |
| `flipped-bits --seed 71` | 8 | 107,252 | 4.0 |
| `overlapping-writes`, seed 70, and 71 preloaded | 18, 18 | 1,395,431 | 30.5, for an eviction |
| `live-writers --seed 72`, preloaded | 20 | 607,174 | 8.1 |
| `shared-files --seed 71`, preloaded | 18 | 1,078,612 | 2.4 |
| `system-calls --seed 70`, preloaded | 20 | 510,043 | 5.6 |
| `contention --seed 70`, preloaded | 0 | 87,772 | 1.1 |
| `scarce-locks --seed 70` | **8 of 12** | 400,108 | 4.3 |
| `attrition --seed 70` | 6 | 84,366 | 2.3 |
| `managers-away --seed 70` | 6 | 72,835 | 2.3 |
| `vouch --seed 70` | 2 | 9,850 | 2.0 |
| `stale-caches` | 8 | | |

| `shoal-check` | |
|---|---|
| `stuck-holder` | The longest conflicting call took 1.53 s, and the longest of 79,106 others 0.08 s. |
| `rush` | 19,200 sessions were open in 9.4 s. There was no election and no eviction. |
| `recovery-storm`, three times, at a load of 25 to 37 | The slowest create took 4.85, 3.27 and 3.66 s, and the slowest close **7.34, 5.12 and 6.14 s**. All 403,200 files were right each time. |

### The simulator

The first 2,000 seeds of each family, with debug assertions, and 90 s for each. **11,998 of the 12,000 passed**, and they reached all 42 marks.
Four of the last family passed only when the search was given longer, and are not in the counts of faults and calls.

| seeds from | passed | faults | calls |
|---|---|---|---|
| 0 | 2,000 | 26,597 | 2,888,393 |
| 1,000,000 | 2,000 | 23,117 | 3,001,149 |
| 2,000,000 | 1,999 | 23,214 | 2,905,993 |
| 3,000,000 | 2,000 | 26,217 | 2,946,017 |
| 4,000,000 | 1,999 | 24,024 | 4,056,460 |
| 10,000,000 | 2,000 | 1,996 | 6,049,031 |

## Planted bugs

These ran on 559cec4 with the first cure. The simulator caught all 18 that it can see, each within 600 seeds, and `shoal-check` 8 of the other 9.
It **missed `unlock-before-commit`**, in 8 faults of `faults --wide --brief`. The likely reason is that it no longer gives a wrong answer there: the lock's next holder
reads through a descriptor that is open for writing, which now has the last one commit. That was reasoned, not shown. The simulator [now catches it](loose-ends.md#an-unlock-that-does-not-commit).

## Taken back, and failed once

- **The allowance of 34c4ada is gone.** It hid a wrong size. So `overlapping-writes` fails on Linux 7.3 until the mount finds a way round that kernel.
- **Two MPI tests failed on 6.1** while the emulator's host had a load of 170, and a time limit of ours lost their messages. They passed at a lower load. At a higher
  one, one of them failed because its cluster did not start in 180 s. We take that for the cause of the first two as well, and have not shown it.
- **`a_running_server_whose_index_is_damaged_reads_its_segments_again`** once found no index on `object0`, whose log had no error. We first suspected a race with `fsck`.
  A writer that goes around a slow server can leave it under the 4,096 changes that an index takes. That is inferred. The test now damages any server that has an index.
