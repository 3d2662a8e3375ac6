# Reliability at 6a5fffc

**A record, and no decision.** It is of an earlier release.

This was the page of results until [95 bugs](bugs/README.md) were found in ff69997. It began with "No run lost data". **We take that back as a claim about Shoal:** these runs
saw no loss, but many of those bugs lose saved data, and these checks missed them. [The present results](results/reliability.md) have their own page.

Every run of 6a5fffc by somebody who wrote none of the file system but [the fixes](last-round-check.md) that this check led to.
[design/checking.md](../testing/README.md) tells how the promises are checked, and what no check covers.

**Two runs gave a wrong answer.** Both have had cures, but with a starved appender [the first can still happen](last-round-check.md#zeros-after-an-append), in another form. The runs marked *after* had the first cure, and a change to RocksDB's cache.
The second cure has had only its own seed and 800 new ones, which all passed.

| failed | what happened |
|---|---|
| **`cached-readers`, seed 1007, preloaded** | One read had zeros past the end of a file that another client had cut, while the reader's own mount appended. [Cured in part](last-round-check.md#zeros-after-an-append). |
| **Seed 2030034** | A `stat` of an open file had a new mode with an old count of links. Cured. |
| **The recovery storm's 5 s**, after | The slowest close took 5.87 s, at a load average of 114 to 190. It was run once, and not on a quiet machine. |
| `cached-readers`, seed 1031, after | One read showed three quarters of an append of its own mount's that was under way. [That is allowed](../docs/use/semantics.md#the-page-cache), but the judge does not allow it, and was left as it is. |
| Seed 4531027 | The judge said that a reader passed over a writer too soon. A trace showed that the writer had been silent for the whole deadline. [The judge was mended](last-round-check.md#two-seeds), and the seed passes. |
| `scarce-locks`, after | The busy machine once could not fill the shard in time, so 10 of its 12 faults were dealt. Its record broke no promise. |
| A planted bug | `overlapping-writes` missed `forget-a-writer` in 18 faults. The simulator catches it. |

In these runs `overlapping-writes` excused a cached read that was torn across two pages. [It no longer does](readers.md#half-of-a-write), so it can fail.

## Real processes

A release build and its preload library, on one machine of 32 cores with Linux 7.3, beside other work, at a load average of 50 to 385.
There were 35 runs, with 778 faults and changes of servers, and 14.9 million calls. *P* is with `--preload`.

| `shoal-check` | seeds | faults and changes | calls | longest stall, s |
|---|---|---|---|---|
| `faults`, counts 100 and 40 | 1001, 1002 P | 113, 44 | 1,470,138 | 49.8, 15.5 |
| `faults --wide`, counts 60 and 40 | 1003 P, 1004 | 94, 68 | 1,301,841 | 30.6, 30.8 |
| `partial-faults --count 24`, held to 15 s | 1012 | 24 | 647,718 | 5.7 |
| `flipped-bits` | 1005 | 8 | 91,084 | 5.2 |
| `overlapping-writes` | 1006 P, 1009 | 18, 18 | 1,216,405 | 30.9, for an eviction |
| `cached-readers` | **1007 P**, 1010 | 18, 18 | 1,347,596 | 30.8, the same |
| `live-writers` | 1008 P, 1011 | 20, 20 | 1,214,537 | 6.1 |
| `system-calls` | 1013 P, 1015 | 20, 20 | 1,317,211 | 2.6 |
| `shared-files` | 1014 P, 1016 | 18, 18 | 2,158,576 | 2.4 |
| `upgrade` | 1017 | 42 | 178,854 | 2.4 |
| `contention` | 1018 P, 1019 | 0 | 141,502 | 1.0 |
| `managers-away`, `vouch`, `attrition` | 1020, 1021, 1022 | 6, 2, 6 | 181,290 | 2.8 |
| `stale-caches`, `stuck-holder` | | 8, 1 | | |
| After: `cached-readers` | 1007 P, **1031** | 18, 18 | 1,148,241 | 30.7 |
| After: `overlapping-writes`, `shared-files`, `live-writers`, `contention` | 1032, 1033, 1034, 1036, all P | 18, 18, 20, 0 | 1,733,934 | 30.6, 2.4, 12.7, 0.9 |
| After: `faults --wide --count 40` | 1035 P | 70 | 401,653 | 37.6 |
| After: `scarce-locks` | **1037** | 10 | 301,584 | 4.9 |
| After: `stuck-holder`, `rush`, **`recovery-storm`** | | 1, 0, 1 | | |

| `shoal-check` | |
|---|---|
| `stuck-holder`, twice | The longest conflicting call took 1.53 s, and the longest of the others 0.14 s. |
| `rush` | 19,200 sessions were open in 11.2 s. There was no election and no eviction. |
| `recovery-storm` | The slowest create took 2.95 s, and the slowest close **5.87 s**. All 403,200 files were right. |

## The simulator

1,250 new seeds of each family, from its 30,000th on, with debug assertions. **9,998 of the 10,000 passed**, and they reached all 49 marks, the rarest in 111 seeds.

| family | passed | faults | calls |
|---|---|---|---|
| 0 | 1,250 | 16,763 | 1,799,590 |
| 1,000,000 | 1,250 | 14,362 | 1,871,672 |
| 2,000,000 | 1,249 | 14,658 | 1,826,917 |
| 3,000,000 | 1,250 | 16,435 | 1,755,718 |
| 4,000,000 | 1,250 | 14,814 | 2,470,700 |
| 4,500,000 | 1,249 | 15,331 | 2,474,007 |
| 5,000,000 | 1,250 | 23,937 | 2,738,999 |
| 10,000,000, lasting partial faults | 1,250 | 1,250 | 3,817,658 |

## Planted bugs

**All 30 were caught**: 21 by the simulator, each within 300 seeds, and the other 9 on real processes. Three of the simulator's were also tried with `overlapping-writes`.
It caught a lock that is not called back and a late commit laid on top, and missed the forgotten writer.

## By the authors

After the first cure, `make test-kernel` passed on Linux 6.1, and no promise was broken by [six losses of power and four partitions](power-loss.md#every-promise-with-losses-of-power-and-partitions) on separate machines.
[hard-cases.md](results/hard-cases.md) has losses of power at full scale.

The journal also has [the check before this one](final-check.md#2b759f7), [older runs](fault-runs.md), and [the bugs that they found](bugs-found.md).
