# A mount that one shard had evicted kept its locks for 30 s after it woke

Rank 2. Breaks P43, P48. Fixed.

**How it showed.** A shard evicted a paused writer while the managers were away. The mount woke and went on in a new session, and the old
one's `flock` stayed taken.

**Cause.** On a shard's refusal the client left the session and told nobody.

**Fix.** It ends the session at the managers.

**Test.** `a_client_that_one_shard_has_evicted_frees_its_locks_as_it_wakes`.

**Cost.** One more request for each such eviction.
