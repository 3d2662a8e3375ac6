# One connection could fill a metadata server's memory

Rank 2. Breaks P75, P76. Fixed.

**How it showed.** Renames towards a shard that does not exist, each with ten million groups, grew a server by 1.5 GiB in 8 s.

**Cause.** Only the relay counted bytes. It forgets a request when another has its number, or when its session hangs up. A shard's
queues and operations were bounded in number alone.

**Fix.** Each message of a session is charged to the server of its shard, at its decoded size, from before it is queued until it
is answered (`shard/src/room.rs`). A session has 64 MiB each for commits, other requests and releases, and all sessions 1 GiB.
More is refused as an overload. The same attack now grows the server by 134 MiB. One frame, of 20 MiB at most, is decoded before
it is charged.

**Test.** `a_shard_holds_only_so_many_bytes_for_a_session_that_its_relay_has_lost_count_of`.

**Cost.** An allocation and two turns at a lock for each request. In four checkpoints of 8,400 ranks, `Room::admit` and the charge's drop had 53 of the metadata servers' 19,899 `perf` samples, or 0.3%. That leaves out the allocator's share.
