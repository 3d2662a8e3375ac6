# One full disk stops all rewrites in its pool

Rank 4. Not reached. A lead of a tester (a model).

**How it showed.** In the simulator, a pool grew from three servers to nine, of which one was full. A minute later its file still lacked the second parity fragment.

**Cause.** No server rewrites while a disk that stays in its pool is full, since that disk would take the puts in the room that it keeps for emptying packs.

**Test.** `one_full_disk_holds_up_no_second_parity_in_a_pool_that_has_grown` is expected to fail.
