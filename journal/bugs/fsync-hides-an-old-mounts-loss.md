# A sync hides the writes that a mount of 0.4 has dropped

Rank 1. Breaks P96. Gone in release 0.6, which refuses mounts of 0.4; its expected failure went with them. Shown on real processes by a developer (a model).

**How it showed.** At level 5, a mount of 0.4 wrote 200,000 bytes, and a lowered quota refused their commit. Another node's `fsync` succeeded with the file empty, in both of two runs. With a new mount as the writer it gave `EIO`. The writer's own `fsync` gave `EDQUOT` each time.

**Cause.** [A new mount reports such a loss](fsync-hides-a-refused-commit.md). An old one leaves the file by the same message as after a commit.

**Why it is open.** The shard sees only the commits that it refuses itself, and not those that fail at the object servers or on the way. So no cure on the servers can be whole. To count the refusals that it does see was not tried.

**Test.** `a_writer_that_leaves_after_a_refused_commit_counts_as_lost` sends a shard what the old mount sends, and is an expected failure.
