# Deleting frees no object while the managers are away

Rank 4. Bears on P65 and P67. Not reached. From the list of known bugs.

**How it showed.** In the simulator, a deleted file's objects were still stored after 120 s without managers.

**Cause.** Without the managers a shard cannot tell [whether it has gone back](two-old-disks.md), so it calls no object dead.

**Test.** `deleting_makes_room_while_the_managers_are_away` is expected to fail.
