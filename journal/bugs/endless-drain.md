# The drain of a grown cluster's first servers never ended

Rank 3. Breaks P63, P146. Fixed.

**How it showed.** An independent check of the backup (by a model) drained three old object servers beside three or six new ones. The drain never ended, and `status` kept asking for more servers.

**Cause.** Placement groups widen to all servers but one, and never narrowed. No server may have two positions of a group, so the last positions had no heirs.

**Fix.** From level 5 on, such a drain [narrows the groups](../narrowing.md) and rewrites the widest objects. At level 4 it waits, since servers of release 0.4 know no retired positions, and `status` names the level.

**Test.** `the_first_three_servers_can_be_drained_once_others_have_come`, and `groups_narrow_for_a_drain_only_once_level_5_is_active`.

**Cost.** The rewritten files take more room.
