# While the managers were away, a lock call gave up, and object servers could change nothing

Rank 3. Breaks P7. Fixed.

**How it showed.** Both came with [the challenge](late-change-beside-a-third-node.md). In the simulator, a `flock` whose shard was away too gave `ETIMEDOUT` after 120 s. An unlock takes the same way.
In a shard's story, a sweep and a compaction waited for good. A real cluster showed no harm from that, as it kept the space of files that were deleted or cut meanwhile in any case.

**Cause.** A session that has been challenged sends a query before each lock call, which gave up as any query does. And object servers heed no recalls, so they met no challenge.

**Fix.** That query lasts as long as a lock call. A change that no program can see needs no challenge, as no lock guards it.

**Test.** `only_what_a_program_can_see_waits_for_a_challenge` and `a_lock_call_outlasts_its_shards_absence_while_the_managers_are_away`.

**Cost.** None.
