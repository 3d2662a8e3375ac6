# Where a rank's CPU goes, and the crowd's beat

**In force:** [the beat](../docs/design/flow-control.md#a-crowds-beat). **The aim of half of release 0.5's CPU is missed.** The changes here take 5 to 7% off.

## The problem

With its bytes written once and its replies packed, a rank of 4 KiB still cost the metadata servers [187 µs against 211](where-the-time-goes.md#on-one-idle-machine-d29f521e). The roofline is 16.
That figure is `bench checkpoint --cpu-of`, which counts the burst and the next 1.5 s.

## The account

All figures are of eec2ec36 on a virtual machine without hardware counters, so they are times and not instructions. The machine had load averages of 60 to 360. Even runs on eight cores of their own differed by a tenth, and once by 40%.

Four servers with 12,600 ranks each, on those eight cores, took about 220 µs by that measure. From the barrier to the last close they took 152:

| threads | shards | network | log | heartbeats and others |
|---|---|---|---|---|
| µs of a rank | 71.5 | 54.7 | 20.5 | 5 |
| times scheduled, for a rank | 0.26 | 0.39 | 0.20 | 0.05 |

The causes are from `perf` with frame pointers, on four servers among the other work, where the same span took 235 µs. Each sample counts for its innermost known frame.

| cause | % of the burst |
|---|---|
| The kernel: packets | 14 |
| The kernel: writing, syncing and reading the log | 13 |
| The kernel: waking and scheduling | 9 |
| The kernel: page faults and all else | 3 |
| The allocator | 9 |
| Raft and the host, mostly for each turn | 9 |
| `rpc` and tokio | 8 |
| Copies, of the bytes and of large structs | 6 |
| The leader's bookkeeping and plans | 6 |
| Encoding and decoding | 6 |
| The relay | 5 |
| Applying, and the overlay | 6 |
| Cache locks | 3 |
| Checksums and digests | 2 |
| RocksDB | 1 |

After the burst come the two followers' applying, at about a sixth of the burst's CPU, and saving, flushes, sweeps and consistency checks, at about as much.
A rank is three rows on each replica: name, inode and segment. The overlay already merges the create's inode with the commit's, and RocksDB already gets sorted batches, after the burst.

**So the bytes and the rows were never the larger part.** Two fifths of the burst is the kernel. Outside it no function but `memmove` and the allocator's has over 1%, and the hot instructions that we looked at were loads from memory.
The likely reason is that a request crosses five threads on three machines, each of which finds it and its tables cold. Without counters that is inferred.
On eight servers page faults were 6%, while the processes still grew.

## Trials

| trial | µs in the burst: without, with | verdict |
|---|---|---|
| A surge's entries at least 15 ms apart | 152, 150 | No gain by itself: the leader still wakes for each packet. |
| One network thread | 152, 145 | Not kept: it caps a server's network at one core. |
| Entries 20 ms apart, two network threads, and all threads sleep between turns | 152, 132 | A bound. It delays every job and every read. |
| **The beat, at 20 ms:** libraries, in turns | 159, 142 and 151, 146 | Kept. The shards' threads are scheduled a third less often, and the log's 30 to 40% less. Closes were 0.90 to 1.11 s, against 0.92 to 1.13. |
| The same: like mounts with Fortran's calls, side by side | 268, 251 | Closes were 1.5 to 2.1 s, against 1.4 to 2.0. |
| The same with netCDF-4's calls | 709, 673 | Closes were 4.3 to 6.8 s, against 4.3 to 6.9. |
| The beat at 10 ms, libraries | 159, 165 | One run. No gain shows. |
| The beat on eight starved servers, whose bursts took 7 s | 361, 362 and 379 | No gain: starved threads gather by themselves. |
| A stack of freed blocks for each thread, before mimalloc | 235, 235 | Not kept. The allocator's samples fell by a third, and as much showed elsewhere. |
| The C library's allocator | 235, 351 | Far worse, with a page fault for each rank. |
| **Rows and optional fields are encoded without the allocator, and the memtable's filter is a third as large** | 169, 180 and 335, 330 | Kept, though no total shows it. By the profile, applying fell by 7% and the memtable's inserts by a fifth, which is about 2% of a rank. |
| Sorting a saved layer by numbers, and counting jobs without a `Bytes` (in e657df7b) | | Not kept: under 0.3% by the profile. |

The beat cannot follow the number of requests that wait, as the relay's lingers do. That number is the rate times the delay, so it stays small unless the server is behind anyway.
Nor can it follow the rate, or it would hold a closed loop of creates to one for each beat. So it follows the crowd, which ends by itself.

## Not built

- **The extent in the inode** would spare one row of three, or about 4% by this profile. **Tables written whole, past the memtable,** would spare about 3%, and end the rule that a crash keeps a prefix of the batches.
- **A commit's bytes as a slice of their packet** would spare one copy, under 1%. A small commit could then keep a large frame in memory, uncounted.
- **Direct I/O for the log** would spare about 5%. But readers and a follower that has rested are served from those pages.
- **Optimizing by profile, and across crates.** A flat profile of cold code is where those gain most. They were not tried on the servers.

Half needs fewer hops for a request, and no tuning of the shards will give it: their threads are under half of the whole.
The simulator passed 48 seeds with the beat set to begin at two sessions. Its usual runs have too few clients for one, so the story in `testing/sim/src/beat.rs` has 34 to a server.
Nothing here ran on 32 servers or on separate machines, where packets cost more and the beat should gain more.
