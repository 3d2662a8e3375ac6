# A drain filled the other disks

Rank 4. Breaks P63, P146. Fixed.

**How it showed.** An independent tester of the object servers (a model) drained one of six servers at 88% full. `--wait` did not end, and a job's write gave `ENOSPC`.

**Cause.** The planner did not look at room.

**Fix.** A drain hands nothing over while the pool's other disks together lack the room. `status` says how much is missing, and `--wait` fails. A rebuild never waits.

**Test.** `a_drain_waits_until_the_other_disks_have_room_but_a_rebuild_does_not`.

**Cost.** The managers plan once a second during a drain. The sum is over the whole pool, so one small disk or domain can still fill.
