# One full disk stopped all rewrites in its pool

Rank 4. Fixed. A lead of a tester (a model).

**How it showed.** In the simulator, a pool grew from three servers to nine, of which one was full. A minute later its file still lacked the second parity fragment.

**Cause.** No server rewrote while a disk that stays in its pool was full, since that disk would have taken the puts in the room that it keeps for emptying packs. Each server also judged the whole pool's room by its own disk, and stopped when a twentieth of that was left.

**Fix.** The disk that would take a rewrite decides. It refuses one while it has only a twentieth of its room left, and the rewrite goes around it as any write would. An odd serial tells it that a server's object is a rewrite.
A rewrite stays in its object's pool, and no kept file gives way to it. If too few disks take it, its server rests for 10 s.

**Not chosen,** all by reading.

- To go around the disks that the map calls full, and let their servers rewrite regardless. Those servers would fill the other disks' last twentieth, one disk after another.
- To hand a full server's share to the next holder. After growth all holders may be full.
- To ask the managers for every disk's room. That answer makes all servers report afresh, and each rewriter would ask.
- A second range of serials. A session that abandons a file's objects abandons all lower serials, so that takes a second session for each server.

**Test.** `one_full_disk_holds_up_no_second_parity_in_a_pool_that_has_grown` was the expected failure. Also `files_get_their_second_parity_though_all_their_old_disks_are_full` and `rewrites_leave_the_last_twentieth_of_a_disk_to_the_jobs`.

**Cost.** An object that goes around disks may get a narrower code, which takes more room for good. An object server of release 0.5 does not refuse rewrites, so during an upgrade they can take its last twentieth.
