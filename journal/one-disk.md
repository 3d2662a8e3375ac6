# A storm on one disk

**In force.**

**Problem.** With all eight metadata servers on one disk, the recovery storm's slowest close took 6.2 to
9.7 s against a limit of 5. We had put that down to the disk: [no faster failover could mend
it](failover.md#where-a-storms-time-went). That was wrong. The disk was half idle, and then busy with
work that nobody waited for.

Unless it says otherwise, a figure is from a Xeon virtual machine of 32 cores, on ext4, with other work
paused as far as could be and a load average of 8 to 38.

## The disk's floor

Seven writers of 600 MiB each, syncing every 4 MiB. That is what the logs take.

| how | s | CPU, s |
|---|---|---|
| into new files, as the log did | 4.57, 4.38, 3.34 | 12.4, 11.8, 9.0 |
| over files that are in the page cache | 1.90 | 1.1 |
| into new files, dropping each write from the cache once synced | 2.13, 2.30 | 2.2, 2.4 |
| the same, but keeping the last 32 to 64 MiB | 2.85, 2.37 | 2.8, 3.5 |
| `O_DIRECT` | 3.39, 3.17 | 0.4 |
| `O_DIRECT` from huge pages | 1.96, 2.20, 2.22 | 0.3 |

So the floor is 2 s. The rest was the kernel zeroing fresh pages for its cache, which these machines
must first get from their host.

## Where the time went

A storm that closed in 7.9 s, sampled four times a second. All servers together:

| from the barrier | log, MB/s | RocksDB's flushes, MB/s | cores in the groups' threads |
|---|---|---|---|
| to 1.3 s: creates | 90 to 300 | 0 | 3 to 10 |
| to 2.3 s | 730 to 1,270 | 0 | 2 to 3 |
| to 3.3 s: followers have reached their 36 MiB, and apply | 700 to 860 | 0 | 6 to 9 |
| from 3.6 s: overlays have reached their 48 MiB, and are saved | 440 to 890 | 180 to 1,300 | 2 to 10 |

Each replica takes about 110 MB in this storm. Our limits on [putting work off](closes.md) were sized for
32 servers, and gave way a third of the way in. The log also wrote hundreds of MB/s of zeros, meant for
small writes: it took each new file's header for one.

## What was tried

One run each. "Waiting" is 6 s and about 150 MiB for a group, with no flush or purge meanwhile.
All rows are without those zeros.

| | slowest close, s |
|---|---|
| no other change | 7.87 |
| `O_DIRECT` alone | 5.71 |
| waiting alone | 4.39 |
| waiting, and only the newest three files in the page cache | 4.16; later 5.21, 4.31, 4.08, 3.85 |
| that, with large writes sent to the disk in pieces of 256 KiB as they are copied | 4.25, 3.95, 3.93, 4.01 |
| **that, in pieces of 1 MiB** | 4.05, 4.11, 3.87 |
| waiting, and `O_DIRECT` | 3.76; with other settings 4.31, 4.11 |

Waiting is nearly all of the gain; the other rows differ by about their noise. The 5.21 s was the first
run after a pause, and spent 10 to 15 cores in the kernel throughout. With 900 MiB touched beforehand
instead of 384, four runs stayed under 10, so `native::headroom` now goes to 896 MiB. Only a server with
over 600 clients gets more than before. On one machine the clients may then find the cold pages instead:
in four of six later runs the creates began 0.4 s late. The slowest of them closed in 4.62 s.

**Not taken.**

- `O_DIRECT`. The log is read back through the page cache, and mixing the two risks a stale page, which
  would look like damage. A slow follower would be fed from the disk.
- At most 6 MiB in a sync, to spare the engine's buffer. It showed no gain, and a disk with slow syncs
  needs large ones.
- Writing the next batch during a sync (not built). After a crash the engine checks only the last batch's entries.
- Sending the third copy after the burst (not built). It would save under a quarter here, where six groups of
  sixteen have lost a member. And if either holder died, nothing could commit until the third had 100 MB more.

## The result, and its cost

An idle EPYC machine of 32 cores, on its one disk, three runs in turn: the storm, `benchmarks/aftermath.sh`
and `benchmarks/one-machine.sh`.

| | 773270b | 6440743 |
|---|---|---|
| **the storm's slowest close**, s | 5.96, 5.31, 5.68 | **3.35, 3.47, 3.93** |
| its slowest create | 4.76, 3.08, 3.01 | 2.71, 2.73, 2.80 |
| no fault, 19,200 clients, six rounds: slowest close | 4.59 to 8.63 | 3.36 to 4.25 |
| reading back | 1.67 to 2.00 | 1.73 to 2.65 |
| one server's peak memory, GiB | 1.6 to 1.7 | 1.9 to 2.0 |
| a lasting load, a million files: slowest close, s | 22.0, 24.4, 25.8 | 20.5, 28.2, 24.8 |
| peak memory then, GiB | 2.6 to 2.7 | **3.0 to 3.5** |
| from a start after `kill -9` to health, s | 4.6 to 4.8 | 4.6 to 4.8 |
| a lone client's creates a second | 1,075 to 1,236 | 1,118 to 1,290 |
| 400,000 empty files, nine rounds: slowest create, s | 0.64 to 0.73 | 0.63 to 0.76 |
| creates a second, thousands | 445 to 513 | 404 to 479 |
| unlinks | 291 to 333 | 243 to 308 |

The last three rows may show a small loss. If so, a burst's small writes presumably miss their zeros.
On the Xeon the storm closed in 6.35 s before, and 4.62, 3.83 and 3.93 s after. On tmpfs it made no
difference: 3.42, 4.12 and 4.19 s against 3.79, 4.43 and 3.75, in turn.

With 30 million names (`benchmarks/many-names.sh`, one run on the busy Xeon) each server peaked at 2.0 GiB,
and was back in 5.3 s.

A follower may now have 6 s of a burst to apply when its leader dies, and not 3. What that adds to a failover
late in a long burst is not measured. Nor is a throttled disk, or 32 servers, whose replicas stay under the old limits.

## Bugs found

- raft-engine's own files drop the number from an error, and we took an error without one for damage. So a
  failed read, or a lack of descriptors at a start, would have cost the log. `native::files` keeps the number.
- **A kill on a full disk lost the log**, and the table with it. A review found it. The engine turns to a new
  file when a write fails, and leaves that empty if there is no room for its header. It goes on in the old one,
  but forgives a torn end only in the last. And a start on a disk that was still full took its own failed write
  for damage. A group's disks fill together, so this could have lost acknowledged changes. An empty last file is
  now dropped first (`a_log_survives_a_kill_*`). A server may still refuse to start until there is room.
