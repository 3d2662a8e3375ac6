# Telling a slow object server from a busy cluster

**In force.**

**Problem.** A dead or slow server must be gone around within a second. But in a checkpoint *every*
server is slow: requests stand in queues for seconds. Going around a server means writing the whole
object again, which lengthens the queues, which makes more servers look slow.

## What was tried

The figures are the real client code on simulated time, against the fake servers of
`crates/data/tests/data`: 12 disks of 20 MiB/s, 8 clients of 4 ranks, 128 MiB a rank, 8+2. They are
user bytes as a share of the disks' raw rate, so 80% is the most for writes. In brackets are the
bytes written for each user byte, 1.25 at best. One run each; the harness was not kept.

| | all healthy | one disk at half speed | one at a tenth |
|---|---|---|---|
| A. slow = 0.6 s, whatever the others take (with the window of C) | 20.5% (4.16) | not run | 20.1% (3.98) |
| B. slow = also 3 times the median; always 256 MiB under way (dcc0a3d) | 79.6% (1.25) | 59.0% (1.26) | 37.3% (1.92) |
| C. as B, with a window that follows the delay (f571616, kept) | 79.8% (1.25) | 73.1% (1.35) | 68.8% (1.45) |

Reads, in the same order, with all healthy: 63.9%, 92.0%, 92.4%.

**A** is the storm: a healthy cluster writes everything more than three times over. It is B with its
three guards taken out (the median, the cap on how many servers count as slow, and the budget for
rewrites), and was never committed. `a_saturated_cluster_is_not_taken_for_a_slow_server` fails with it.

**B** was meant to be the answer, and we did not expect its last column. The detection was fine; the
window was the trouble. Each client had 32 objects under way before the first answer came, nearly
all with a fragment on the slow disk, and all of those had to be written again. Each time that it
gave the disk another chance, it did the same. And with eight seconds of queue everywhere, three
times the median is far from "within a second".

**C** starts with three objects, and widens only while an upload takes under 0.4 s. Short queues keep
the disks just as busy, and there is little to write again. It also makes a commit that a reader
asks for quick, and most clients never use their 256 MiB. On real machines it gave 77.7% healthy and
66.6% with one disk at a tenth (`data-path.md`), close to the simulation.

## Not done

- **Pings**, to tell a paused server from a queue. Answers from the other nine fragments of the same
  object say as much, and pings would not notice a slow disk. Connections do find silence by
  themselves after 1.8 s, which covers more than two servers stopping at once.
- **Committing without the slow fragment** and leaving it to repair. It would save the rewrite, but
  `close` would return with less redundancy than promised.

## What remains

The window never shrinks below 24 MiB, so with many more clients than disks the queues are long all
the same. A stalled *disk* is then gone around after three times the usual wait, not within a second.
