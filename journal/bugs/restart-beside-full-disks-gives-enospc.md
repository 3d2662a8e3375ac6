# A restart beside full disks gave `ENOSPC`

Rank 2. Breaks P11, P63. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** Three of six disks were full, and the other servers restarted in turn. 120 of 1,360 saves gave `ENOSPC`, and none had before the restarts.

**Cause.** The writer chose one best group and judged by that alone. It could be a group without the server that was down, which would never have room.

**Fix.** Only groups that can take the object compete. If there is none, the answer is `ENOSPC` only if no group would have room with its servers back.

**Test.** `a_pool_is_full_only_if_no_group_would_have_room_with_its_servers_back`. The simulator's `a_write_waits_for_the_only_servers_that_have_room` shows the wait, but also passes without the fix.

**Cost.** Such a write waits for up to 120 s, and then gives `EIO`.
