# `fsck` never ended after a restore with fewer shards

Rank 3. Breaks P153. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. A metadata server had been replaced after the backup, and the repair of 24 files had not ended after 120 s.

**Cause.** `fsck` asked shards that the restored cluster lacks about their objects, with no timeout.

**Fix.** Those objects count as orphans. A shard that gives no answer for 120 s fails the check, and nothing is concluded from its silence.

**Test.** `the_objects_of_shards_that_came_after_the_backup_are_orphans`.

**Cost.** A check no longer waits out a long outage.
