# Release 0.4 at full scale

**A record, and no decision.** It is of an earlier release.

**The question for separate machines:** does release 0.4 meet its targets with 19,200 clients, and how does it compare with release 0.3 on the same machines?
That takes 32 metadata servers, 12 object servers and 20 machines of clients. One machine has the cores for a quarter of the clients, and cannot cut a server's power.

## The run

Release builds of ffcc95c4 and ebdbdef6 ran on 64 virtual machines of 4 cores, each with its own generator and a new file system of three replicas. Release 0.3 ran first, and only once.
Traffic went through tunnels, and such machines differ in speed by up to a factor of two. Over the whole run, the hosts withheld 2 to 21% of a metadata server's cores.
The steps are [those of `benchmarks/full-scale`](../../docs/reference/bench.md#the-run-at-full-scale), in the order below. "Mounts" are 120 real plain mounts, and modelled ones for the other clients. Every checkpoint was read back, with no error.

| load | slowest close of each round, s | slowest create, s | echo, s |
|---|---|---|---|
| Release 0.3, libraries | 1.98, 2.50, 2.15, 2.08 | 0.51, 0.57, 0.69, 0.59 | 0.33 to 0.57 |
| Release 0.3, mounts | 3.61, 3.35, 2.95 | 2.07, 2.40, 1.77 | 0.56 to 0.58 |
| Libraries | 1.85, 2.07, 2.00, 1.97 | 1.69, 0.97, 1.19, 1.22 | 0.41 to 0.57 |
| Mounts | 2.75, 2.97, 2.37 | 2.73, 2.95, 2.36 | 0.36 to 0.44 |
| Mounts, Fortran, beside analysis and deletion | 4.94, 5.13, 4.76, 5.98, 4.87, 6.91, 5.48, 5.05, 10.11, 8.97 | 4.58 to 9.36 | 0.55 to 0.84 |
| Mounts, beside a flood of creates; five servers freeze after 0.4 s | 5.25 | 5.21 | |
| Mounts, beside a flood of stats | 3.70 | 3.66 | |
| Libraries, beside a flood of unlinks | 4.69, 2.78, 2.12 | 4.64, 2.69, 1.68 | |
| Libraries, after that flood was killed | 1.85, 1.72 | 1.60, 1.23 | |
| Mounts; one server's link has 100 Mbit/s from before the barrier | 3.52 | 3.50 | |
| Mounts; a client with locks on the directory pauses for 40 s | 3.97 | 3.95 | |
| Libraries, 2,016,000 ranks | 9.97, 8.89 | 9.95, 7.80 | 2.46, 2.66 |
| Mounts, netCDF-4, alone | 4.41, 4.62, 4.03 | 4.40, 4.60, 4.02 | 0.50 to 0.76 |

**The targets are missed.** By medians the close takes 0.94 of release 0.3's time with libraries and 0.82 with mounts, where the aim was half. The echo was quicker during the new release's mounts, so even that gain may be the machines'.
**The slowest create is worse,** twice as late with libraries, because [data no longer waits for the creates](../who-goes-first.md#the-rule).

### The ten checkpoints beside analysis

| round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Analysis's p99 before the burst, ms | 1,071 | 5,964 | 592 | 56 | 34 | 51 | 43 | 20 | 29 | 37 |
| During the burst | 3,875 | 5,751 | 1,810 | 2,658 | 1,316 | 1,622 | 1,587 | 1,381 | 7,692 | 6,337 |
| The generator's own delay | 3,318 | 5,693 | 1,742 | 968 | 1,134 | 717 | 1,350 | 1,245 | 1,204 | 875 |
| The generator's busiest worker, s | 3.7 | 4.3 | 3.9 | 4.3 | 4.0 | 4.5 | 4.3 | 4.1 | 6.1 | 5.0 |
| Deleting the last checkpoint, s | | 13.9 | 15.1 | 15.1 | 14.9 | 18.0 | 15.7 | 16.6 | 24.0 | 22.1 |

The 80 cores of the clients were a limit in most rounds. In the last two the file system was, and we did not find out why. There was no election, eviction or stand-down.
Each of 1,920 mounts deleted 210 files one after another, so the deletion did not keep up with a checkpoint.

### The four realistic workloads

These are the workloads of the studies of release 0.3, with library clients, once each. C is the plain checkpoint's median slowest create, 1.21 s, and T its close, 1.99 s. The studies' figures are from other machines, on which release 0.3's T was 2.9 s and not 2.1.

| | s | | mark | the studies of release 0.3, s |
|---|---|---|---|---|
| `bora`: close | 6.95 | 3.5 T | 4 T | 15.2 |
| `chinook`: planning | 0.69 | 0.6 C | 1.5 C | 1.1 |
| `chinook`: create | 3.17 | **2.6 C** | 1.5 C | 4.1 |
| `chinook`: close | 3.34 | 1.7 T | 2.5 T | 6.6 |
| `mistral`: eight waves | 6.63 | **3.3 T** | 2 T | 9.0 |
| `mistral`: draining | 7.91 | **4.0 T** | 3 T | 9.8 |
| `zonda`: close | 2.88 | 1.4 T | 2 T | 4.4 |
| `zonda`: the median small job | 0.96 | 0.5 T | 1 T | 1.3 |

Analysis ended 1.3 to 5.2 s late. No result was wrong, and there was no election, eviction or stand-down.

### The other steps

- **A loss of all power.** Every server froze 0.2 s after a checkpoint's last close, and then lost its unsynced writes. The cluster was healthy 5 s after the restart, and all 403,200 files were right.
- **The paused client** was evicted. On waking it listed all 403,200 files, and its own close gave `EIO`.
- **A launch:** 40,320 ranks read one file of 2 MiB in 2.2 s. Clients fetched it 1.04 times, and the busiest of 12 servers sent 1.45 times the mean.
- **A restart** read 5,040 files of 4 MiB at 3,549 MiB/s. The servers' caches were not dropped.
- **`fsck --quick`** found no flaw in 20.8 million files, in 30 s.
- **With 2,016,000 ranks, load alone stood one server down,** in both rounds. That server was the one whose host withheld most.

### Our mistakes

We started the two freezes and the flood in one command, and machines with no part in a step went on to the next at once. So one server and a rack of four froze together, and the flood ran beside both. **No figure is of one frozen server, or of a rack alone.**
The flood met the script's limit of 100 s and was killed, so its 1,920 clients were evicted during the slow link's round. The series of ten was not run with netCDF-4, since Fortran's had missed by so much.
