# A benchmark that measures the file system

**In force.**

Release 0.3's benchmark measured one shape: exclusive creates of new names at depth 1. Its analysis ran on the ranks' threads, a replay was all one job, and an overloaded run hung in silence. Nothing on this page makes Shoal faster.

Up to "Timed by itself", all figures are from dev builds on one machine of 32 cores, with load averages of 140 to 500. Trust the counts and the ratios within a row.

## The calls of real programs

`--calls` repeats what `strace` shows of gfortran, glibc and netCDF-4. Running the real programs as ranks was ruled out: a modelled mount has no kernel for them to call. So the tests in `like_mount/programs.rs` run each real program on a real mount, and demand the same requests, verb by verb, of its imitation on a real mount and on a modelled one.

| requests for a file of 4 KiB, without the walk and its `lookup` and `getattr` | new | overwritten |
|---|---|---|
| exclusive | create, commit | |
| Fortran, stdio | create, commit | open, write, setattr, 2 pages, commit |
| netCDF-4 | create, 2 lock, commit | 2 open, write, setattr, 2 pages, 2 lock, commit |

The first form of that test failed for all four kinds. A client's first walk of a path sends `lookup` where later ones send `getattr`, and the real program had the mount's first walk. Each rank now writes one file before it is counted.

- **All kinds write the same bytes,** so that only the calls differ. A real netCDF-4 file has 6 KiB of header beside its data.
- **`--overwrite` makes the files in an untimed checkpoint.** Otherwise the default of one round would overwrite nothing. Each round has other bytes, or the read-back could not see a lost overwrite.
- **An exclusive rank overwrites by an unlink and a create,** as a program with `O_EXCL` must.

## Jobs

A library client or a modelled mount is told the job with each call. A real mount's daemon reads `SLURM_JOB_ID` from the caller's environment, which all threads share. It falls back on the thread's name, but that holds 15 bytes, so a longer name would have been one job on mounts and another on libraries. Each job on a real mount therefore has a process, at the cost of a pipe's round trip for each operation.

Analysis has its own workers, clients and job. An earlier study of release 0.3 found a p99 of 174 to 240 ms inside the ranks' generator, and 28 to 46 ms outside it. A client cannot live in two processes, so the servers now have that many more sessions. `start_delay` reports how long operations waited to be begun.

## Overload

The trial: one core, 200 clients like mounts, one of them real, and 20,000 analysis operations a second.

| | result |
|---|---|
| before | Stopped after 90 s, with no output |
| after | Ended in 28 s: "the generator fell behind, and 106834 analysis operations were given up" |

A pacer that was behind never yielded until it had 50,000 tasks, which stood in front of every reply and order. At the end it waited for its whole backlog. It now starts 32 operations a turn, and gives up what is left 10 s after the last round.

Skipping late operations as they fall due would also end the run, but would hide the worst latencies. Operations that are given up count with the time that they had waited.

The side is judged by whether the busiest worker ran, or waited for a core, for 80% of the time. The number of unanswered operations cannot tell, since a worker without a core leaves its replies unread.

## A cheaper model of a mount

**6d3b8551 is before, and 4400f51c is after.** Nothing else differs between them. Whatever 4400f51c gains in a checkpoint's time is the generator's, and must be taken out of any comparison with release 0.3. That gain is [timed below](#timed-by-itself).

Every rank ran the daemon's lookup and permission check for each name of its path. The model now leaves out steps that the client's cache would answer. That alone cannot help at a barrier, where all of a node's ranks miss the cache together. So one thread walks ahead, and the others follow through the cache.

| the generator's CPU for a rank, µs; one worker | before | after | library clients |
|---|---|---|---|
| depth 1, 200 clients, side by side | 178 | 153 | 77 |
| depth 1, 100 clients, side by side | 187 | 167 | |
| depth 1, 100 clients, in turn | 248 | 232 | 113 |
| depth 9, 100 clients, in turn | 366 | 240 | 90 |
| depth 9, 100 clients, one path for both, twice in turn | 248, 267 | 170, 167 | |
| depth 9, netCDF-4, 30 clients, side by side | 522 | 393 | |

On one path the requests stay the same: 2.80 to 2.95 a rank before, and 2.79 to 2.86 after; for a lone client with netCDF-4's calls, 5.29 with both. On paths of their own the two gave 2.75 and 2.96, presumably by where the directories fell among the shards. So compare builds under one `--under`.

**The aim was that the generator is never the limit, and that is missed.** Depth costs it little now, but at depth 1 it gains only 6 to 14%, and costs twice what a library client does. The profile that remains is flat: 17% kernel, 8% `memmove`, 8% tokio, and 1% the model's own functions. Most of it is the real client's work, for a packet a request where a library sends 21 requests in one. Each round says `limited_by`. Where that is the generator, give it more workers or machines.

At a load average of 500, six runs at depth 9 with 100 clients did not end in 60 s: both builds, like mounts and with libraries. Depth 1 took 1.2 s a round between them. The cause was not found. A guess is that a walk took longer than the lease on its first step.

## Timed by itself

These are release builds, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18, and ext4 on one virtual disk. They ran in three turns with no warm-up, each checkpoint on a new cluster. Each cell is the median, with the best and worst run in brackets. A change is bold where the ranges do not overlap. No run had an error, and every file was read back with the right bytes.

```sh
shoal local up --dir D --meta 8 --object 3 --mounts 0
shoal status --config D/client.toml --wait 20; sleep 2
shoal bench checkpoint --config D/client.toml --clients 4800 --ranks 100800 --bytes 4096 \
    --like mount --json --rounds 2 --pause 1
```

Depth 9 adds `--under /a/b/c/d/e/f/g/h`, which a `bench replay` of eight `mkdir`s made first.

| `--like mount` | 6d3b8551 | 4400f51c | change |
|---|---|---|---|
| depth 1, round 1, slowest close, s | 1.877 (1.867 to 2.079) | 1.827 (1.756 to 1.913) | -3% |
| depth 1, round 1, slowest create, s | 1.144 (1.075 to 1.307) | 1.109 (1.007 to 1.208) | -3% |
| depth 1, round 1, generator's CPU, s | 14.3 (12.9 to 15.4) | 12.7 (12.1 to 12.9) | -11% |
| depth 1, round 2, slowest close, s | 1.914 (1.781 to 2.367) | 1.861 (1.822 to 2.056) | -3% |
| depth 1, round 2, slowest create, s | 1.194 (1.077 to 1.555) | 1.147 (1.137 to 1.388) | -4% |
| depth 1, round 2, generator's CPU, s | 14.2 (14.1 to 16.9) | 12.5 (12.2 to 13.2) | **-12%** |
| depth 9, round 1, slowest close, s | 2.875 (2.701 to 3.484) | 2.251 (2.134 to 2.445) | **-22%** |
| depth 9, round 1, slowest create, s | 2.148 (1.992 to 2.560) | 1.573 (1.448 to 1.729) | **-27%** |
| depth 9, round 1, generator's CPU, s | 25.5 (22.9 to 29.6) | 16.1 (15.1 to 17.0) | **-37%** |
| depth 9, round 2, slowest close, s | 2.521 (2.454 to 3.013) | 2.046 (2.018 to 2.171) | **-19%** |
| depth 9, round 2, slowest create, s | 1.774 (1.768 to 2.159) | 1.376 (1.288 to 1.480) | **-22%** |
| depth 9, round 2, generator's CPU, s | 20.6 (20.1 to 24.5) | 14.4 (14.3 to 14.7) | **-30%** |

The cheaper model takes a fifth off the checkpoint at depth 9. At depth 1 it saves 11 to 12% of the generator's CPU, and the change in time is within the noise. The requests for a rank stay the same: 2.51 to 2.58 before and 2.51 to 2.54 after at depth 1, and 3.27 to 3.33 and 3.27 to 3.31 at depth 9.

With its default of 12 workers, each build reported the generator as the limit in 11 of 12 rounds. More workers were not tried. Every run at depth 9 ended.

### A baseline for other calls

This is 4400f51c in the same turns, by the same command at depth 1, with one round and no pause. **Every round reported the generator as the limit,** so give it more workers or machines before judging a server's speed by these.

| added options | slowest close, s | slowest create, s | requests for a rank | generator's CPU, s |
|---|---|---|---|---|
| `--calls fortran` | 1.990 (1.976 to 2.118) | 1.331 (1.270 to 1.401) | 3.58 (3.58 to 3.59) | 14.5 (14.0 to 15.8) |
| `--calls netcdf4` | 2.570 (2.435 to 3.123) | 1.825 (1.708 to 2.173) | 5.74 (5.66 to 5.81) | 20.6 (20.4 to 22.5) |
| `--overwrite` | 3.164 (3.119 to 4.313) | 2.480 (2.396 to 3.674) | 3.77 (3.70 to 4.17) | 21.1 (20.3 to 25.4) |
| `--calls fortran --overwrite` | 1.597 (1.559 to 1.958) | 1.105 (1.007 to 1.508) | 6.19 (6.17 to 6.22) | 12.9 (12.9 to 14.6) |
