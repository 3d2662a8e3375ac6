# The object servers lose power in a checkpoint

**In force.**

**The problem.** At 6a11370 we ran 403,200 ranks of 68 KiB on 76 virtual machines, and cut the power of all 24 object servers, three of them with the managers, in mid-checkpoint.
**The test failed.** The run had not finished after 170 s. The servers had 730,000 fragments to rebuild and 186,000 that they could not, and were healthy again after under six minutes.
`fsck` was cut off at 100 s. So nothing showed that data was lost, and nothing that it was not.

There were four causes. Each made trouble into more work.

## A pack had one attempt

After it, each file went by itself. In an outage an attempt fails at once, so within seconds every pack of the checkpoint had broken up.
`benchmarks/object-outage.sh` shows it on one machine, with 2,400 clients and so 2,400 packs of ten fragments. That machine was busy, so only counts are given.

| | objects | puts after the restart | gets | most fragments to rebuild |
|---|---|---|---|---|
| 7d3a93f | 35,440 | 391,682 | 338,778 | 121,723 |
| packs stay whole | 3,634 | 36,456 | 73,515 | 804 |
| all four mended | 2,587 | 29,119 | 92,419 | 8,241 |

Reading back takes about 68,000 of those gets. The last column depends on how many clients were in an attempt as the servers returned.

A pack now goes through the same loop as any object. What was left to decide is when it should break up after all, since it may not be plain copies. To a client an outage looks as if only
the servers that it has yet to try were well, and three of those make copies.

| option | |
|---|---|
| Files rejoin the queue | Each has its own pause, so they would meet again only by chance. Not built. |
| Packs of copies | A last damaged copy cannot be told from half a deletion. Not built. |
| A pack always uses doubtful servers | With three servers, one stalled disk would hold it for good. Not built. |
| **It does so once more have failed than an object can lose** | If only three servers are in reach for good, and the map does not say so, its files waited 120 s before they went as copies. |
| **And it breaks up after 8 s in which some servers answer** | Added by the final check, since a lasting cut may stall work for only 15 s. In an outage none answers. |

A client also avoided a server that had failed for up to a minute, although it had since restarted. That narrowed the codes after an outage, and made a small read ask eight servers.

## Failure gave credit back

We thought that was all, and went to separate machines. There the loss of *one* server of twelve all but stopped the closes for nine seconds, while the clients sent more than ever.
An attempt ended at its first failure and gave its credit back, with nine fragments still on their way. The relay took such prompt credit for a fast network, and doubled its window.
And a session that had been told there was enough for all made its next attempt without asking. So when the servers returned, every client sent at once.

An attempt now waits for its other fragments, and each further one asks for credit. A flag in the demand, to say that credit was spent in vain, would have changed the protocol, and was not needed.

## Repair fetched to find out

An attempt that is given up leaves some fragments, and a survey lists the rest as lacking. For each of those its owner asked for eight others, found too few, and tried again every 2 s until a shard
had said that nobody had committed it. For a pack that takes a manifest, and once its holders had deleted it there was none to be had.

The first idea was to have each object judged before it is rebuilt. But one that is not committed yet may be, and must be whole then; and repair would have needed the shards.
Now an owner asks each member what it has of 512 objects, and fetches only what can be rebuilt. A pack of which nobody has anything is dropped.
The first version took a server that did not answer for having everything. The new test caught that, with 16 fetches where it allows none.

## `fsck` read one fragment at a time

On each server, that is. It now reads four.

## On separate machines

8 metadata servers of 4 cores, 12 object servers of 2 (three with a manager), and 5 machines of 4 for 4,800 clients, with 100,800 ranks of 68 KiB. Power went when about a fifth had been stored, and came
back after 5 s. One run each, and each row on other machines of the same kind. In every run another client read every byte back with no error, and `fsck` then found nothing missing, degraded or orphaned.

| | one server: close | all: close | gets | healthy, after reading back | `fsck` |
|---|---|---|---|---|---|
| packs stay whole | 14.6 s | 19.8 s | 2,090,000 | not within 60 s | 73 s for 29,092 objects, beside repair |
| all four mended | 8.3 s | 15.3 s | 850,000 | 21 s | 19 s for 24,579 |

Without a fault the close took 4.6 to 5.8 s. Reading back accounts for some 140,000 gets.
The second row still took a silent server for having everything. f17c8d1 then passed both tests [at half scale](bytes-at-half-scale.md), where each object server has as many clients as at full scale.
At full scale, where it had failed, 6a5fffc then [closed in 13.6 s](results/hard-cases.md#68-kib-a-rank), and `fsck` took 9 s.

## Every promise, with losses of power and partitions

54f9704 ran on 12 virtual machines: five metadata servers, six object servers with the managers, and one for the clients. Four mounts and four library clients ran `shoal-check record`
for 240 s, beside 40 checkpoints of 4,200 files of 20,000 bytes. Power was cut six times: twice from one metadata server, and once each from an object server with its manager, all metadata servers, all object servers, and all servers.
Four partitions lasted 14 s each: two servers alone, one server that could hear and not send, three servers apart from the other servers, and the clients apart from two.

The judge found no promise broken in 313,901 calls, and all 168,000 files read back. `fsck` found 447 orphans at first and none a minute later, and nothing else.
The longest stall was 15.3 s. We did not find out in which fault. In the third partition some shards had no path to each other, so a rename between them had to outlast it.

## Left

- Each client learns of the restart by having one pack refused, and those that were stored in part are still rebuilt or judged. That is most of the remaining gets.
- Such remains count as stuck for a few seconds, which calls for an audit. So the cluster was healthy only 33 and 38 s after reading back, when one server had been lost.
- A reader's failed attempt still gives its credit back at once. It has next to nothing on its way.
