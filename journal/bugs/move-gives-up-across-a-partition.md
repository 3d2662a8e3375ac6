# A path through a moved directory gave `ESTALE` across a partition

Rank 2. Broke P7, P11, P22. Fixed.

**How it showed.** In [a recorded run](../results/reliability-0.4.md#estale-across-a-partition) a listing gave `ESTALE` after 13.9 s. Another mount had just moved one of its directories, and a partition had cut its mount off for 13 s.

**Cause.** The daemon had three timers for [following a move](moved-directory-parent.md): 10 s for most calls, 1 s for some, and 3 s at [a gate](busy-parent-makes-a-move-stale.md). They were meant for a kernel that keeps refusing, and also counted waits for a shard and for a queue that was passing.

The kernel tries a walk again after one `ESTALE`, so one timeout is not enough. Two tests that kept a shard away for 11 s passed without the cure, though the second used a call that we wrongly took to get no retry.
By reading, the recorded listing spent its second try in `enter_directory`, which asks for a retry of its own. That was not staged.

**Fix.** One rule, free of I/O, in `moved/patience.rs` (566577f2). A waiter looks at the client's calls ten times a second. A look counts against the kernel only if no call waits for a shard, and the end of any change starts the count again.
A hundred such looks give `ESTALE`, and 120 s in all give `ETIMEDOUT`, as for any call. A call that may itself hold the kernel's locks gets ten looks, and no credit for others' changes. A paused daemon makes no looks, and so loses no patience.

Counting only the changes in the old parent would be more exact. It was not built: renames anywhere also hold a lock that the move needs, and too much patience costs only time.

**Test.** `steps_out_of_moved_directories_wait_for_a_shard_that_is_away_for_long`, which gives `ESTALE` before 566577f2, and the unit tests of `patience.rs`.
A development build of 566577f2 kept every promise with the recorded run's seed and options, in 222,506 calls and 14 faults at a load average of up to 130. A seed does not fix the timing, so that alone proves little.

**Cost.** One atomic addition for each change. A move that the kernel refuses for good, on a node that keeps making changes, fails after 120 s and not 20 s.
