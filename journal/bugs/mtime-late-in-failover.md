# A failover made the modification time late

Rank 2. Breaks P79. Fixed.

**How it showed.** The developer of [an earlier fix](close-moves-mtime.md) (a model) noted it. In the simulator, a commit that waited 3 s for a leader dated its write 2.7 s late.

**Cause.** A commit carries the age of its last write, which the leader subtracts from its clock. Every repeat carried the age of the first copy.

**Fix.** Whoever has kept a commit adds that wait to its age: the client when it repeats one, and a relay when it passes one to a new leader. A client also keeps a commit out of the queue of a connection that is still being made.

The time is still late by the way of the copy that lands. That includes a wait in the socket of a paused server, between two servers that are connecting, or behind 256 of the client's other changes.

**Test.** `a_commits_wait_for_a_leader_does_not_move_the_time`.

**Cost.** A repeated commit is decoded and encoded again. No format changes.
