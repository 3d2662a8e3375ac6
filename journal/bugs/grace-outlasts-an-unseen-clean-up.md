# A grace outlasts a clean-up that no survey sees

Rank 4. Open, within the limit that P109 states. The author of [the cure for longer clean-ups](grace-outlasts-a-clean-up.md) (a model) found it by reading.

**How it shows.** In a test of two shards, a survey waits for the one that has no leader. Meanwhile a user deletes everything on the other, and passes the soft limit again. The old grace runs on, and the user gets `EDQUOT` early.

**Cause.** A survey is a sample of each shard's use, and the next begins only once all shards have answered the last.

**Rejected.** The master cannot know that an account was within its limit unless it has all shards' use at one instant. The sum of each shard's least use is too low, and would let a job renew its grace for ever.
To hold an account's creates after each deletion until a survey has ended would make them wait for every shard's failover.

**Test.** Expected to fail: `a_clean_up_ends_a_grace_though_another_shard_has_no_leader`.
