# The baseline

**A record, and no decision.** The commit is still the baseline.

Commit **`cbfab18`** is the first that did the main job from start to finish, and later versions are
measured against it. It already had Raft, exactly-once, leases, splits, transactions and relays, and
had not been tuned at all.

## On separate machines

32 metadata servers of 4 cores, 40 client machines of 2, 19,200 clients, 403,200 ranks. This was
`e6475df`: the baseline and one small change to splits, before any other work on speed.

| load | slowest create, each round (s) | slowest close (s) |
|---|---|---|
| empty files | 0.69, 0.70 | the same |
| 4 KiB | 1.45 (worst of two), 1.42, 1.74, 1.77, 1.51 | 3.32 (worst of two), 2.60, 3.08, 2.36, 2.31 |
| 4 KiB, directory cached, old checkpoint being deleted | 1.60, 1.30, 1.77 | 2.33, 2.71, 3.07 |
| 4 KiB, each client connected to every server instead of a relay | 2.81, 2.62 | 3.55, 3.46 |
| 4 KiB, with analysis running | 3.82, 3.33 | 5.43, 4.09 |

Every file was read back right, in 0.6 to 1.7 s (3 s beside analysis). Analysis alone had a p99 of
479 ms at 3.1 requests an operation, and of 4.8 s during the checkpoint.

## What it told us

We expected packets to be the limit, as they were for the customer's echo server. With relays they
were not. The servers' four cores were 80 to 100% busy for the whole burst: about half of that in
the shards' threads, and the rest in networking and in RocksDB's flushes. So the work that followed
was, in order:

1. [The store](bursts.md) takes a burst in memory.
2. [Commits yield to creates](relays.md), since 4 KiB doubled the time to the slowest create.
3. [Analysis](analysis.md) needed fewer requests, and [splits](splitting.md) a better trigger.

## On one machine

`benchmarks/one-machine.sh` on an idle machine of 32 cores, nine rounds: the slowest of 400,000 creates
took 0.93 to 2.16 s, at 47 to 91 µs of server CPU each. [performance-runs.md](performance-runs.md)
sets these beside the present figures.
