# A drain gave up a paused server that had the only copies

Rank 1. Breaks P13, P70. Fixed.

**How it showed.** In a cluster that had begun with one server, a drain said "is empty" of a paused one. 10 of 48 files were lost, and `shoal status` was healthy.

**Cause.** An owner that had caught up from the group's other owners counted as whole. But they know nothing of an object that has a single copy.

**Fix.** Single copies can lie only at the first position of the first 24 groups. Whoever catches up there, after a move or a restart, is whole only after an audit.
The former owner stays until then, so the drain waits, and `drain --wait` says why.

**Test.** `what_a_lone_server_held_is_given_up_only_after_an_audit`.

**Cost.** Nothing records whether a cluster began with one server. So in every cluster the restart of up to 24 servers is followed by an audit, which scans each shard's objects
and has the writers commit. `shoal status` is healthy only after it, and a silent writer holds it up until its eviction.
