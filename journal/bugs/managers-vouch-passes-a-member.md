# A vouch for the managers did not wait for one that had not answered

Rank 1. Breaks P141. Fixed.

**How it showed.** A model found it by reading [the shards' cure](vouch-wipes-the-current-disk.md). In the simulator four of five managers had old disks, and the vouch came before the current one had answered. The four went on without its log.

**Cause.** The shards wait for the members that the map calls up. Stopped managers have no map, and waited for nobody. Three managers were safe, since they ask for the vouch only once all have answered.

**Fix.** The vouch waits for every manager but the one that it names. `shoal status` names a manager that has not answered, and says to start it first.

**Test.** `a_vouch_for_the_managers_waits_for_one_that_has_not_answered_unless_it_names_that_one`.

**Cost.** With a manager dead, the vouch must name that one.
