# An empty manager held a level's entries before its pledge

Rank 3. Breaks P71. Fixed.

**How it showed.** A manager's disk had level 2's bytes and no mark of that level.

**Cause.** A server pledged only when a heartbeat of its own was answered, and the log came sooner.

**Fix.** It pledges in the handshake of Raft's lanes, to the level that the dialer is pledged to.
The first reproduction looks for a file `shoal.level-2`. A new cluster is now at level 3, and only the highest mark counts, so that script has to look for `shoal.level-3`.

**Test.** `an_empty_server_is_pledged_before_it_takes_a_frame_of_a_pledged_one`.

**Cost.** One sync in an empty server's first handshake. If that fails, the connection is refused.
