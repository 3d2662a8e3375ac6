# The main job in the simulator

**In force.**

The simulator had three clients and five names. Shoal exists for thousands of clients that fill one directory at once, and we could
only guess which of the code for that had ever run under a fault. So we first put marks on the rare branches, and counted.

## Marks

`mark!("...")` counts that a thread has passed. It is compiled in only with the feature `marks`, and the `inventory` crate lists them all, reached or not.
A table of marks kept by hand would go stale, and coverage tools want another build and tell of every line, where we want a few dozen to fail a test.

| seeds that reached it | of the first 120 | of 200 with the job |
|---|---|---|
| a directory began to split by itself | **0** | 198 |
| a commit queued for room in the log | **0** | 122 |
| an overloaded leader turned a request away | **0** | 105 |
| a name was let in ahead of a delayed split | **0** | 20 |
| a split went ahead of a slow holder of locks | 24 | 98 |
| a new leader took over a prepared transaction | 55 | 148 |
| a directory grew as far as it may before its split | 0 | 6 |
| a change in the log was not applied, being a repeat or fenced | 0 | **0** |

The last two are not marked now. Any change to a protocol deals the seeds afresh, and a branch that 3% of them reach would fail the test's 80 seeds
one time in eleven. The other surprised us: we had taken it for the place where exactly-once is decided. But a leader drops a repeat while the first is
under way, and a new one applies its whole log before it plans, so the reply is always found earlier.

## How small a job will do

| option | |
|---|---|
| As many clients as the shipped thresholds need | Not built. A leader is overloaded at 262,144 operations, and the search wants thousands of seeds. |
| Other constants under a feature | Not built. Every seed would have the same ones, and the simulator would no longer run the shipped values at all. |
| **`Thresholds` in a shard's configuration, drawn by each seed** | Chosen. Most are left as shipped in some seeds, or the first queue to fill would always spare the next. |

24 to 40 clients have up to four ranks each. A seed takes about 2 s in a debug build, and closes about 500 files. The three old clients go on beside them,
so their renames and listings now meet splits that nobody asked for, and are still searched for an order.

That search would not survive a hundred creates at once, and the job needs none. Each name has one owner, who makes and deletes it once.
A ledger has the moment of each step, and a listing must fit one moment.

A quiet checkpoint is over in a fraction of a second, so a fault at a random time would seldom meet one. Instead, whoever draws the faults
releases the barrier, and strikes a few round trips later.

The relays' limits are not shrunk, and storms, gates and passes are not marked: all that is to be replaced.

## Assertions

Ten invariants are now asserted, and one that a comment stated was false. "The steps of a prepared transaction can still be taken when
the commit comes" held in 320 seeds, and failed in the fuzzer's seed 1844: a transaction expected an inode that had no name left, and it was reaped
meanwhile, since reaping takes no claim. A step that only expects does no harm by that, so the assertion leaves that one case out. It would catch the
dangerous neighbour, a step that *writes* such an inode. It and one other cost a read for each step, and are in debug builds only.

## What it found

No bug in the file system: at 77d4bbb, 600 seeds of the job passed, with 286,615 files closed. So did 400 plain seeds and 150 strained ones, under the stricter judge.

The simulator catches all 14 planted bugs that it is meant to, two of them new. A queued commit that is never let in shows in the job's third seed.
The other was to be a split that does not wait for the creates in the log, and it ran for nine minutes of CPU uncaught. It was no bug: the
split's record checks the directory's version, so the wait only saves an attempt. With that check gone too, the fifth seed finds a rank's file missing.

Read the reason for a catch. Two were first "caught" by seeds that failed for an unrelated fault of that commit, an audit of objects that rested too long
(cured in 9f0b9b5). One of them was that split. The other, answering without a lease, takes until seed 658 to show for what it is.
