# A rename that a lost lock had failed landed later

Rank 2. Breaks P11, P13. Fixed.

**How it showed.** In the simulator: the story of [rename-lands-after-eviction](rename-lands-after-eviction.md), with a caller that had held a lock.

**Cause.** The fence dropped the call as soon as the session ended, and with it the wait for its shard to hear of that.

**Fix.** `Client::change_if` fails a call only once every shard that has a dropped change of that session has heard of its end. That takes level 3.

**Test.** `a_rename_that_a_lost_lock_has_failed_does_not_land_later`.

**Cost.** Such a call waits while one of those shards is out of reach.
