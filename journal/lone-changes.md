# Fewer wake-ups for a lone change

**In force,** but for the cache lock in a reply (1d997de6), which [showed an old access time](bugs/access-time-lags.md) and was taken out. It adds to [the latency of a lone change](latency.md). **The aim is missed:** `rm -r` and rsync were to take half of release 0.5's time, and no run has shown a gain beyond the noise.

## The problem

`rm -r` and rsync wait for one durable change after another. By the scheduler's trace, an unlink at eec2ec36 woke 13 threads in a row, and about 31 in all. On a virtual machine each wake-up of a halted core cost 20 to 50 µs, much of it to the waker. A bare sync took 113 µs.

```text
caller > reader > client > leader's network > leader > follower's network > follower > log
       > (disk) log > follower > leader's network > leader > client > caller
```

For each small file rsync waits for five changes: a create, a commit, the times, the mode and a rename. It also made four queries. Two of those only fetched again what a change had just set.

## What was built

| change | counted | before | after |
|---|---|---|---|
| A follower's network thread logs a small append, and the log's thread acknowledges it (`raft::consensus::routine`) | Sleeps of all replicas' threads for one unlink, in three turns of 400 | 11.2, 13.4, 14.0 | 8.0, 9.3, 10.2 |
| | The same with the disks on tmpfs | 7.1 to 7.4 | 6.1 to 7.1 |
| The reply to a change of attributes grants the file's cache lock | Requests for a `stat` after `utimensat`, and for a rename's source after `fchmod` | 1 each | 0 |
| | That `stat`, µs: median of 240, in turns | 931 | 410, 451 |

The machine was very busy, and the follower's figures after the change are of a debug build. So its gain in time is unknown. It takes two of the 13 wake-ups out of the row.
On tmpfs a sync often ends before the network's thread has let go of the replica, and the replica's own thread is then woken as before.

The follower applies those entries at the next heartbeat, or once eight have come. So the price is that a follower that takes over has up to 80 KiB more to apply.
At first this also held up a bid, which is sent only in a turn that finds all applied: by 60 ms in a test with an entry every 20 ms. So a follower that bids logs nothing between turns.
The price of the cache lock was a recall, if another client changed the file within the lease.

## Not built

| option | why not |
|---|---|
| Whoever wakes a replica takes its whole turn | It would spare three more wake-ups in the row. But a turn may read the disk, and a tokio worker that blocks can leave all sockets unwatched. The follower's two steps read nothing. |
| The leader plans and applies a lone change between turns, as it answers a lookup | It would spare two. The shard would first have to tell that an entry's rows are in memory, and keep its chores apart from a turn's end. This is the next step. |
| Threads that spin while a change is under way | They would keep three servers' cores busy for each sync. |
| Fewer syncs for a small file | Its six are two changes on three replicas. Neither the `open` nor the `close` may return before its own. |
| A commit that carries the next change of attributes | The `close` has returned before the program asks for that. |
