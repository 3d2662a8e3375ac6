# A new leader of the managers said that there was no backup

Rank 4. Bears on P151, below level 5. Fixed. A lead of a tester (a model).

**How it showed.** In a test of the managers, a leader that had just been elected answered that no backup exists. An object server that has never heard of one then rewrites files without bound, which can spoil the backup. That second half is by reading.

**Cause.** The managers know of a backup only from the heartbeats of the shards' leaders, and took having heard none for there being none.

**Fix.** They have a session ask again until some shard's leader has been heard. `shoal status` has no session, and does not wait.

**Test.** `a_new_leader_denies_no_backup_before_it_has_heard_the_shards` failed without the fix.

**Cost.** None.
