# A compaction's late commit pointed a file at a lost object

Rank 2. Breaks P6, P13, P70. Fixed.

**How it showed.** A truncation moved what it had left of a file, and was cut off before its commit. Two of three servers came back on older disks. The audit found nothing missing, the commit then
replaced the good object with the lost one, and `shoal status` stayed healthy.

**Cause.** An audit first has the shard's writers commit. A compaction takes no lock, so it is no writer; nor is a pack's keeper.

**Fix.** A compaction's commit says under which map it began. An audit first logs a bar at the shard, which from then on refuses those from before the outage. The compaction is then made again.
A shard takes no bar beyond its own map, or one client could end compaction for good.

**Test.** `a_compaction_whose_object_was_lost_is_not_committed_after_the_audit`.

**Cost.** Level 3: `CommitMode::CompactSince`, `Change::BarCompactions` and one row. Until that level is on, and for mounts of the earlier build, the bug stays.
