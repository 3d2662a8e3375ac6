# A busy server is not a slow one

**In force.**

## The problem

In the full-scale runs of release 0.3, four of 32 servers gave up their shards 4.3 s into a heavy checkpoint with no fault, and had them back 5 to 6 s later (the studies of release 0.3).
Five seconds is both how long a peak wait is remembered and how long a suspect takes to be cleared. So those servers passed their tests as soon as their work was gone. The managers' reason was not kept.

The judge compared each server with the median, on the idea that load is even. It is not: servers meet their flushes, their hot shards and the end of a surge at different moments. Reading the three measurements gave four ways for load to pass as a fault.

| what was measured | how load gets into it | now |
|---|---|---|
| A probe's round trip | Both ends ran on the threads that serve requests. One peer's late probes are enough for a verdict, as [seen before](slow-metadata-servers.md#what-is-left). | Probes run on the heartbeat threads. |
| The age of the oldest unsynced write | A write is dated to the start of its turn. A turn that lasts 1.5 s shows a sound disk as 1.5 s late. | A wait counts only as it is seen to grow. |
| The same | The server's own flushes are in the way. | It does not count while the server writes faster than the load test's pass mark. |
| The lag behind two leaders | Heartbeats have a thread with precedence, and entries wait for the busy ones. | It does not count while those threads' timers are late. Nor does the disk's wait. |

## Options

| option | why not, or why |
|---|---|
| Higher limits, or several rounds | A real fault would pay, and enough load passes any limit. |
| Run the load test before the verdict | A busy server fails that too, and the test adds to its load. |
| Send the managers each server's request rate | A server with a thin link also has few requests done, and a follower's work is no request. |
| **Each server takes off what its own load explains** | No message changes, so it holds in a cluster at level 3 too. Peaks stay whole, so a busy server raises the bar for its peers. |

The price is that a thin link on a server whose cores are all taken is found only once they are not. Its entries come slowly, so that is soon.

A server whose serving threads hang no longer makes probes late. Its reports to the managers run on those threads, so it is marked down after 3 s.

## What is not shown

We did not reproduce the false verdict on one machine, so which of the four struck at full scale is a guess. The build before stood nobody down in 70 s of `shoal-check recovery-storm --flood` on four busy cores, nor with
one server's core shared with the load generator or with 40 spinning processes. The likeliest trigger, followers' work falling due all at once, has been removed too. Unit tests hold the rules, and the simulator's slow link, disk and CPU are still found.

The simulator does not show a false verdict either, so the bug has no expected failure. A directory of one stripe put a checkpoint on three of eight servers, whose disks or links would just pass the load tests. With 64 and 264 clients the last close took 4 and 20 s, and nobody was stood down.
`a_checkpoint_that_is_too_much_for_one_shard_moves_nothing` keeps the smaller case. Computing takes no time in the simulator, so this says nothing of busy cores.
