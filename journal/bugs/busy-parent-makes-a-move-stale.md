# A directory that was moved out of a busy parent gave `ESTALE`

Rank 2. Broke P22. Fixed.

**How it showed.** A program worked in `runs/one` while twenty ranks on its node created files in `runs`, and another node moved it to `done/one`. Each relative path then stalled for 20 s and gave `ESTALE`,
and `getcwd` was wrong or failed, for as long as the ranks worked.

**Cause.** The daemon has the kernel [follow a move](moved-directory-parent.md) by a lookup. For that `__d_unalias` only *tries* for the old parent's lock, and for the mount's rename lock. Queued creates hand the first from one to the next,
so it is never free.
The guess that queued renames starve the second as badly was wrong: they only delay the move. Beside twenty renaming ranks the first step after each of 20 moves took up to 0.71 s, which is near a watcher's lease, and takes up to 0.16 s with the fix, on a busy machine.

**Fix.** A refused move closes a *gate* (`moved/gates.rs`) until it is done. A path's walk through the old parent waits at it, and so does any walk of a `rename`. A walk holds no lock, so the queues run empty.
The first trial polled, closed after any kind of failure, and did not know of the rename lock. Its limit of 1 s became 3 s, since the whole queue had to pass in that time.
Stopping every walk would need no look at a stack, but one stuck lock would then slow the whole mount. That was not built.

**An independent check** stopped one shard of twelve, so that a rename into it kept the kernel's rename lock, and then moved a working directory out of the root. Every absolute path on that node waited 3 s at the gate:
12 calls of `stat` passed in 25 s, where release 0.3 made 1,999. Now the gates stop nobody while any call of the client's has had no answer for 2 s (3 s in that run). The same run then made 1,968. A fixed rest after a vain wait would be simpler, but a failover would then defeat the next moves.

**The rename returned too soon.** The gate cured `ESTALE` only for a queue of under 3 s, and `getcwd` only for one of under 1.1 s, as the mover waited one lease for a watcher. [A check under load](../results/reliability-0.4.md#the-scripts) found that.
Each wait now lasts while its other side is at work (566577f2):

| who waits | for whom | sign of work | ends without it after | limit |
|---|---|---|---|---|
| The directory's home | a watcher | `Releases::Pending`, to each repeat of the recall | 1.1 s | 30 s |
| The mover's shard | the home | `Message::Alerting`, to each repeat of the commit; from level 4 | 2 s | the home's |
| A walk at a gate | the queue | No call of the node's has waited 2 s | 0.1 s | 30 s |

`Pending` moves only the shard's idea of the lease's end, which is an upper bound, so no client trusts a lock for longer. A watcher says nothing while a call of its own has waited for 2 s.
That one rule ends the deadlock of two nodes that move each other's directories, and keeps a watcher that is cut off from another shard from holding the mover.
A shorter limit for the watcher's own renames would end that deadlock in 1.6 s, and not 3.1 s. It was not built, as it is a second rule for a rare case. One of those two nodes must be late whatever we do, since each needs the locks of its own `rename`.

Reading the code showed one more hole. A second move that applied during a watcher's look was answered by that look, which may have missed it. A second alert now raises the recall's stamp, so the watcher looks again.

**Test.** `getcwd_is_right_when_a_rename_returns_though_a_long_queue_for_the_old_parent_had_to_pass`, which fails before 566577f2, `two_mounts_that_move_each_others_working_directories_do_not_wait_for_each_other_for_long`, and the shard's stories in `watchers.rs`.
Also `walks_through_the_old_parent_go_on_while_a_shard_that_is_down_keeps_a_move_from_its_lock`, and
`a_directory_follows_its_move_while_creates_queue_for_its_old_parent`. `a_directory_follows_its_move_while_renames_between_other_directories_queue` passes without the fix too.

**The first test of the long queue was wrongly staged.** It stopped and resumed the three metadata servers in turn, meaning to leave them a twentieth of the time, and failed 5 of 8 runs at a load near 200.
The test's `pause` waits up to 50 ms for each server, so the first was stopped for longest. In two failures the manager stood that one down, and the wait ended with the handover of its shards. A third run lasted 36 s, which fits the limit of 30 s, but its `rename` was not timed.
The test now delays each sync of the logs by 120 ms under a queue of 50, and asserts that the `rename` outlasted four leases. At a load of 270 the `rename` took 7.9 s in each of three runs. The code before 566577f2 failed both of its runs, after 1.3 s and 1.5 s.

Those failures showed a real limit, which the manual had left out: **a change of leader at the directory's home ends the wait.** Watches are not in the log, so the new leader answers the repeated `rename` once the old leases have run out.
To cure that, a watcher would have to tell the new leader of its debt within that time, and a repeated change would have to wait again. That was not built.

**Cost.** No request, and one read of a shared list for each step of a path. While a gate is closed each step reads its thread's stack once more, and those that it stops wait for the calls that had queued before them.
On a busy machine `getcwd` and a relative `open` were right within 0.1 s of the rename, beside 20 ranks and beside 128. Each recall of a watch costs one more message. A `rename` of a watched directory waits for the watcher's queue, and two that cross wait about 3 s where they waited 1.1 s.
