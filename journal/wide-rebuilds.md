# A wide rebuild that jobs hardly notice

**In force.**

## The problem

By the studies of release 0.3, 24 servers rebuilt a lost one at any size of cluster, in the order of keys, and a checkpoint beside them went from 7.2 to 13.3 s. We got the same two figures.
Repair yielded only the disk. Behind a full link the disk is idle, so repair ran flat out, and pulled eight fragments for each that it made.

## Width

| option | outcome |
|---|---|
| About 100 positions for each server, as Ceph has | Every client's map grows fourfold, more triples of servers share an object, and old objects stay in their old groups. Not built. |
| Split a lost position over many heirs, by the object's hash | Mounts of 0.3 would not find the fragments. Not built. |
| Any server decodes for the heir | Nine transfers for a fragment, and connections between all pairs of servers. Not built. |
| **The owner of an input decodes** | Chosen. It reads one input from its own disk, so there are still eight transfers, and the heir receives one. |

The rebuilt fragments still land on 24 disks, and at most 288 servers take part in one disk's rebuild. Where disks and not links are the limit, this gains nothing.

`benchmarks/data-path.py rebuild` had 48 servers that each receive 100 Mbit/s, and no jobs. The times include the managers' reaction. Each is one run on a busy machine, before at ce697046 and after with the pacing below.

| | before | after |
|---|---|---|
| A disk, 100 MB | 26.9 s | 5.8 s |
| A host of four, 450 MB | 12.8 s | 9.6 s |

The links allow 1.4 and 6.5 s. We did not find why the old code took longer for a disk than for a host, so trust the second row more.

## Yielding the link

A fixed rate suits no hardware. A fixed share of the jobs' bytes starves repair under a trickle of jobs. A rest after each whole object would swamp one link for a second at a time, and every object waits for the slowest of ten links.
Only this was built: each fetch draws on a token bucket, whose rate follows from the jobs' rate and from the rate at which fetches arrive.

| checkpoint beside a rebuild, over one beside the dead servers alone | before | after |
|---|---|---|
| One disk of 30, by the studies' script | 13.3 / 7.2 s | 8.5 / 7.2 s |
| A host, 4 disks of 48 | 29.9 / 13.5 s | 14.7 / 13.7 s |

With the jobs' rate averaged over 1 s, a job that used 2% of a slow link left repair only 88% of it in the unit test. The average is now over 2 s.

## Urgency

Counting each object's fragments in the survey would be exact, but would miss a failure during the rebuild. So urgency comes from the map. Surveys ran four at a time, each for as long as its group's rebuild, so a group that became urgent could wait for hours. Now all run, and half of the backlog is kept for the most urgent.
The order has a unit test, and was not measured.

## Extrapolation

A source reads 8/11 of a position for each group that it shares with a lost server, and a position is 1/24 of a disk. We assume that the busiest source shares three groups with a lost disk, and so reads 9% of a disk. We assume five groups for a lost host, and so 15%.
That is 8 and 13 minutes for 15 TB at 3 GB/s, which the manual rounds up. It is 6 and 11 hours for 20 TB at 80 MB/s, with a seek for each fragment. Seating groups so that two servers share at most one would shorten a disk's rebuild threefold.

## An independent check

A cluster of release 0.3 with eight object servers was upgraded, beside a writing mount of each release. Two object servers were emptied at once, three times: twice at level 3 among servers of both releases, and once at level 4. Each rebuild ended with no degraded object, and no call failed. With two further servers dead, both mounts read all 268 files whole.

At level 4, a second server was paused in one rebuild and killed in another, beside a steady small writer. Neither held the rebuild up, and the files were whole.

Not tried: a spinning disk, a loss of power in a long batch, slow links, and a crowd of 128 writers.
