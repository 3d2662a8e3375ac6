# Work that is put off falls due by size, not by the clock

**In force.** A surge is now also [told by the requests that wait](bids.md#no-cliff).

**The problem.** In a surge, followers did not apply, overlays were not saved, and the table was not flushed: each for 6 s. In a longer checkpoint all servers then did 6 s of work at once, beside the new.
At full scale four sound servers gave up their shards in mid-checkpoint, and the studies of release 0.3 guessed that this was why.

## The cliff

`benchmarks/long-burst.py` makes 6,000 files of 4 KiB a second on three metadata servers. These are release builds, one run each, on a busy machine (load averages of 27 and 110), so trust the bytes.

| second | 4 | 5 | 6 to 10 | 11 | 12 | 20 to 22 | 32 to 35 |
|---|---|---|---|---|---|---|---|
| before: MB written | 97 | 250 | 93 to 126 | **817** | 369 | not run | not run |
| before: cores | 5.1 | 6.2 | 5.4 to 6.6 | **8.9** | 5.6 | | |
| b2ce1b05: MB written | 89 | 82 | 78 to 90 | 85 | 80 | 361 to 370 | 189 to 466 |
| b2ce1b05: cores | 2.0 | 1.9 | 1.9 to 2.7 | 2.5 | 2.0 | 2.7 to 2.9 | 2.0 to 3.4 |

The followers' 6 s and the overlays' 6 s added up, so the larger cliff came at 11 s. **No server was stood down in either run,** so the guess is still unproven. The servers' memory levels off at about 1 GB each.

## Options

| option | why not, or why |
|---|---|
| Put nothing off | No cliff, and the least code. On 32 idle cores a checkpoint of 100,800 ranks then closed in 1.37 and 1.52 s, against 1.10 to 1.37. |
| After 6 s, followers keep pace (the study's trial) | A flood would leave 6 s of work for every failover. |
| A limit in bytes | 144 MiB are 0.3 s of files' data, but 5 s of empty creates. |
| **A sliding window of work** | Chosen. A follower leaves unapplied the newest 300 ms of work, at 8 µs a change and 2 ns a byte. That holds a shard's part of a full checkpoint, and fits between a leader's silence and the election. |

The store's chores wait for the surge to end or for 512 MiB of log, whichever is first. An overlay is saved at 48 MiB, in a surge too, where it could grow to 144 MiB.
A consistency check in a surge waits until the last has left the window, since only the latest digests are compared.

## What is left

- Evenly loaded shards fill their overlays together, so saving still comes in lumps, of about half the old peak.
- The costs of a change and of a byte are estimates. On a machine that is three times as slow, a new leader is late by the rest of its backlog.
- 403,200 ranks on only 8 servers overflow both the window and the overlay. [That storm](one-disk.md) was not timed again.
