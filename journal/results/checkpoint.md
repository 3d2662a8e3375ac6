# The checkpoint at full scale, at b14a7f1

**A record, and no decision.** It is of an earlier release.

403,200 ranks on 19,200 clients each write 4 KiB, in one untuned directory. There were 76 virtual machines of 4 cores: 32 metadata servers, 24 object servers (three with
a manager too) and 20 for the clients, with a round trip of 2 ms or more. Syncing and authentication were on. Another client read every file back, and no
run had an error or a wrong byte. On each client machine:

```sh
shoal bench checkpoint --config client.toml --part $I/20 --barrier $FIRST:7099 \
    --clients 19200 --ranks 403200 --bytes 4096 --pause 2 FLAGS
```

| clients, and flags | slowest create of each round, s | slowest close, s |
|---|---|---|
| 240 real mounts, and all others `--like mount` | 1.27, 1.18, 1.13 | 2.04, 2.00, 1.99 |
| The same messages to an echo server | 0.40, 0.42, 0.36 | |
| Library, and 240 real mounts with `--preload` | 0.43, 0.44, 0.36 | 1.26, 1.29, 1.14 |
| Library | 0.35, 0.35, 0.36 | 1.19, 1.18, 1.55 |
| Library; `--rounds 10 --cleaners 100` | 0.37 to 0.61, median 0.52 | 1.15 to 2.71, median 1.40 |

That meets the targets: 2 s for the slowest create, 1 s for its median and 2 s for the median close, and 1.25 times the library's for preloaded mounts (1.22).

- **These were quick machines,** and the mounts' figure is that of the slowest client machine. With one starved of CPU it was [2.4 to 2.8 s](../stragglers.md), at a quarter of this scale.
- The generator's busiest worker was busy for all of the mounts' time, 1.2 to 1.4 s. It starts its threads and touches its memory before the barrier.
- The mounts' ranks create with `O_EXCL`. Without it each create costs a lookup more, which was not timed.

[Sick servers, larger files and other shapes](hard-cases.md) ran on the same machines.

## Beside a flood

Another job keeps 192,000 operations under way from 1,920 clients, and a lone user calls `mkdir` and `ls`, as in `benchmarks/noisy-neighbour.sh`.
The aims are 2.5 times the quiet create, and a p99 of 100 ms. **Both are missed.**

| beside | a second | rounds | slowest create, s: median (worst) | `ls`, `mkdir` p99, ms: between checkpoints | at all times |
|---|---|---|---|---|---|
| nothing | | 3 | 0.43 (0.45) | 10, 71 | 47, **329** |
| creates | 564,000 | 1 | **2.67** | 48, 69 | **271, 1,104** |
| stats | 967,000 | 1 | 0.67 | 56, 75 | 51, **249** |
| unlinks | 234,000 | 4 | **1.34 (2.70)** | 53, **168** | 99, **347** |

Five more rounds fell between those phases or after them, and took 0.39 to 1.93 s.

## Saturated creates

`shoal bench ops --creates-only` in one directory, with 120 clients, 6,000 ranks and 250,000 files for each server. One run of about 5 s each. The aim is 80% of linear at 32.

| servers | a second | of linear | how busy four of their machines were |
|---|---|---|---|
| 4 | 231,000 | | 48 to 80% |
| 16 | 683,000 | 74% | 65 to 86% |
| 32 | 1,561,000 | 85% | 72 to 83% |

Names are shared evenly, so each figure is that of the slowest machine.
