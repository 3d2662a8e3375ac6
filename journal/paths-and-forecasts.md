# The round trips before a checkpoint's first create

**In force.** The forecast was [weighed again, and stays](change-costs.md#the-forecast-stays).

**Problem.** After a pause every lease has lapsed, and a client walked its path one name at a time. It then sent one create to find out whether the directory had split, and waited for the split. The studies of release 0.3 put the walk at 0.04 to 0.14 s of the slowest create at depth 9, and the split at 40% of it.

**All counts here are from dev builds on a machine of 32 cores with a load of 110 to 240.** Times there varied by a factor of two between rounds and showed nothing, so no gain in time is claimed. The command is `bench checkpoint --clients 400 --ranks 8400 --bytes 0 --rounds 4 --pause 2` on four metadata servers, and the figures are of rounds 2 to 4.

## The remembered path

A client notes the subdirectory that it last entered in each directory. A request that has to be sent takes the rest of that trail along. In the simulator a walk of 16 names after a pause takes under a quarter of the first walk's time, for a library and for a kernel.

| requests for lookups and attributes at depth 9 | libraries | like mounts |
|---|---|---|
| One name at a time | 1,873 to 2,084 | 1,946 to 2,223 |
| Every step at once | 2,915 to 3,143 | 3,777 to 5,789 |
| **Each lapsed shard at once** | 1,842 to 2,341 | 1,526 to 2,465 |

**Our first form nearly doubled a mount's requests.** A serial walk asks each *shard* once, since that renews all its locks, and we asked for each name. A kernel also wants each directory's mode, which we fetched beside the lookup that brings it. Now the mode waits for that lookup.

- That wait first ended after 250 ms. On a busy machine this cost an extra request. It now ends with the lease that the answer would bring.
- The trail stops at a *fork*, where the last two walks went different ways. Otherwise each client would lock the name of the last checkpoint, which is about to be deleted.
- A library knows its whole path, and could ask for the name at the fork in the first round trip too. That is not built.

## Siblings

A lookup that others wait for, as it finds out whether the directory has split, asks for the subdirectories too. In the simulator, 21 ranks that each enter another subdirectory send one lookup a node, where each sent its own.

## Splitting before the burst

| option | verdict |
|---|---|
| Split when a crowd visits an empty directory | Rejected on paper. Such crowds `stat` the directory, which then costs a request for each stripe, and a crowd that only looks for a few libraries would split it too. |
| **Split in the `mkdir`, if a crowd filled the last directory of that series** | Built. The parent's shard has a stripe of that one, so it needs no message to know. Its lookups also tell the stripes. |

| creates that were sent, for 8,400 ranks at depth 1 | libraries | like mounts |
|---|---|---|
| Split by the burst | 10,576 to 10,869 | 8,746 to 8,756 |
| Made split | 8,400 | 8,400 |

So each of a mount's 21 creates is one round trip, and none waits for a split. By the code, a library at depth *d* had up to *d* + 2 round trips in series and the split, and has 3.

The forecast is in the leader's memory. It misses a job's first checkpoint, one after a failover, and those whose parent is new each time or has split. It is withheld if several clients made the last directory, as Python's `makedirs` goes on to `stat` it in every rank.

## An independent check

**The forecast broke `shoal setdirstripe -c 4 run2` after a checkpoint in `run1`.** The command made the directory, which came split, and was then refused for it. A map cannot narrow, since clients keep the widest that they have heard of. So the command now removes the directory that it has just made, and makes it again: only one `mkdir` is forecast. After a separate `mkdir` it is still refused, as replacing that directory would change its inode. The changelog gives the step to take.

On a real cluster, a user who followed root's remembered path on the same mount was refused at a directory of mode 700, before and after the leases had lapsed. A path whose middle another mount had replaced led to the new file.

The longer wait for a guessed lookup changed the product and not its test. Its price, by the code, is that a directory's mode can come a short lease late, where it was 250 ms, while the guessed name is in doubt. That was not measured, and shared sibling lookups were only read.

## Splitting when the crowd arrives

Release 0.3 allows `mkdir d; shoal setdirstripe -c N d`, so we timed what breaking it had bought. A release build of ce697046 filled foreseen and unforeseen directories in turn, six of each: 8 servers, 1,200 clients, 25,200 empty files, and a load average of 45.

| s: mean (range) | made split | split by the burst |
|---|---|---|
| libraries | 0.19 (0.11 to 0.25) | 0.19 (0.16 to 0.22) |
| like mounts | 0.71 (0.61 to 0.81) | 0.70 (0.55 to 0.91) |

**No gain shows.** But one machine hides a hot shard, and without a forecast every node sends the home a create. So we kept the forecast, and took the split out of `mkdir` (2e4c5da6 has that design).
The directory is now made whole, on its parent's shard. That splits it once a few sessions have looked it up, holds their lookups for up to 250 ms, and tells them the stripes. The price is that the burst waits for the split again.

It first waited for 32 sessions, as for any crowd. In the simulator 55 and 253 of 500 nodes' creates were then redirected, probably because each node that is answered before the split sends its other 20 to the home. It now waits for 8, and both seeds have fewer than 125.

An independent check counted 8 and 4, so that limit says little. The story now also asks for no redirect at all if the seven first nodes make nothing. The shard's story asks that exactly the eighth session splits the directory.

## An independent check of shared misses

**A lookup could hang.** It could enter its batch's channel just after the leader had drained and dropped that. The table of batches kept the channel alive, so the lookup waited until its node began another batch, which a job at a barrier never does.
We found it by reading. A copy of that code on two threads left 15 of 1.1 million members waiting. The leader now owns the batch, so a latecomer is dropped with it and asks by itself. One name in doubt still holds up the others of its batch.

**The simulator's judge of locks** ordered two holds that began in one millisecond by their calls, and so could see two holders where one had held the lock for no time. Ordering them by their ends would have hidden a true overlap, so each grant and unlock now has a serial number.
It also excused a refused lock on a new file without any fault. It now asks for a fault that can have silenced the creator within a second, and for a `flock` on that node's last new file. Any partition still counts as such a fault.
Both seeds were run again on the code on which they had failed. In 5,000,036 the first holder had indeed let go before the second was granted. Seed 6,000,022 meets the narrower excuse.
