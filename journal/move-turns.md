# Moves of watched directories take turns

**In force** from level 6.

**The problem.** Recorded runs had renames of 17 to 34 s, some with no fault, and `getcwd` told an old place on a sound node.

## The trace

A recorder ran on three mounts for 60 s with no fault, on a busy machine and with development builds. Its programs each work in a directory, move it through any mount, and call `getcwd`, beside other loads on names. Each row is one run.

| build | pace | moves | over 2.5 s | longest | old `getcwd` and `..`, of those judged |
|---|---|---|---|---|---|
| Before | 1 | 292 | 29 | 7.4 s | 5 of 476 |
| Before | 20 | 209 | 45 | 5.5 s | 15 of 342 |
| With turns | 20 | 843 | 0 | 0.7 s | 0 of 1,358 |
| With turns, 90 s, and 9 kills, pauses and resets | 5 | 730 | 6 | 6.3 s | 0 of 1,076 |

The move of 6.3 s met 4.7 s of resets of its node's connections. Each old answer that we read came just after a move of about 3 s. Two staged moves that cross took 6.0 s under release 0.5, and take 0.1 s with turns.

The cause is one deadlock. Linux holds the mount's rename lock and both parents' locks until the daemon has answered a `rename`. The daemon answers only when the directory's watchers have followed the move, and a watcher needs those same locks on its own node.
So two nodes that each move a directory which the other watches wait for each other.

1. The deadlock ended after 3.1 s: a watcher stops showing life 2 s into a call of its own, and its lease then runs out. The `rename` returned though that node had not followed. That is the old `getcwd`.
2. The lapse ended all the node's watches on that shard, so other moves waited for it to come back, or passed it over.
3. Release 0.5 follows each move with an alert, which met the same deadlock again: 6.0 s. The alert was to give way to a blocked move, but took only a *refused* one for blocked. A lookup that sleeps on the new parent's lock is never refused.
4. A node's renames between directories queue for one lock, so each waits out all the deadlocks ahead of it. Three to six of them make 17 to 34 s. That last step is by arithmetic: our runs reached 7.4 s, and we did not have the old records. Step 2 is by reading.

## Options

| option | verdict |
|---|---|
| Let the alert give way to any move that has lasted 0.1 s | Built. It ends the second wait, also below level 6 and beside mounts of 0.5. It leaves the first wait and the old `getcwd`. |
| Break the deadlock sooner | Not built. One node is still late, and a slow disk would pass for a deadlock. It trades right answers for time. |
| Make the move, answer `ESTALE`, and wait in the kernel's second walk, which holds no lock | Not built. The second walk can fail, and the call would then report an error after its effect. |
| **Take turns before the move** | Built. |

The old page on [busy parents](bugs/busy-parent-makes-a-move-stale.md) says that one of the two nodes must be late whatever we do. That guess was wrong: it holds only once both moves have been made.

## The design

A mount that watches anything asks the directory's home whether another session watches that directory. If so, it joins a line in the memory of the root's shard. At the head of the line it goes on.
Otherwise it answers `ESTALE`, with nothing done. The kernel lets go of its locks and walks the path again, and the first step of that walk waits for the turn. So only one call in the cluster waits for watchers with its locks held.

No change is refused for want of a turn. A call goes ahead without one if the kernel has already tried it twice, if it has no path (NFS, io_uring), if the line's shard is away for 2 s, or after 30 s. The old deadlock can then still arise, and ends after 3.1 s.
A place lapses a lease after its last renewal, so a silent mover holds the line up for 1 s.

**What is left.** A mover can still [wait 2 s for its own watch](bugs/getcwd-late-after-an-exchange.md), which is presumably why 4 of 500 turns of `benchmarks/late-getcwd.py --movers 0 1` took over half a lease. `getcwd` was late after none of the others.

In a storm, nine programs on three mounts make, enter, rename and remove the same four directories for 35 s. With turns 929 calls succeeded, 107 calls took over 1.5 s, and the longest 6.0 s. Before, 136 succeeded, 55 were that slow, and the longest took 11.0 s.
No call gave `ESTALE`. Each is one run at a load average of 500, and the slow calls were not traced.

**A mistake.** The first version asked for an `rmdir`'s directory while it held the table of inodes, which hung the daemon below an alias. `directories_that_other_mounts_move_and_replace_never_turn_stale` found that.
The second try also [detached mounts](bugs/waiting-rmdir-detaches-mounts.md), and could [give `ESTALE`](bugs/waiting-rename-is-stale.md).

**Cost.** An `rmdir` or a directory's `rename` takes one more query, on a node that watches anything. For a directory that another node watches it takes two, and such calls go one at a time in the whole cluster.
