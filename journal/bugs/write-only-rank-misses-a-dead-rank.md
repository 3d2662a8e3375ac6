# A write-only descriptor's `fsync` hid a dead writer

Rank 1. Breaks P96. Fixed from level 5 on.

**How it showed.** An independent tester of this release's fixes (a model) found it. One rank created a file, and a second opened it `O_WRONLY`. The first wrote, and its node died. The second then wrote and synced with no error, and half the file was gone.

**Cause.** A descriptor that is opened behind a silent writer [is not told of that writer](fsync-hides-an-evicted-writer.md), so that a job can restart. A write-only open asked no writer, and so took any for silent.

**Fix.** The shard probes the other holders of write locks, and answers the open when each has spoken or is silent. A probe recalls nothing, so nobody commits. [Only writers that stay silent until their eviction](pause-at-the-open-hides-a-later-death.md) are forgiven.
A file with over 64 writers is not probed, and its descriptor forgives nobody.

**Tried in vain.** To tell every descriptor failed two stories in which a successor appends behind a dead writer.

Commit 26317b20 had the open make other writers commit, as an `O_RDWR` open does. That cured the case, and was taken out again. The open [could wait 120 s](write-only-open-waits-for-a-stuck-writer.md).
Also `another_writer_misses_nothing_when_a_metadata_server_dies_silently` took 5.5 s where 4 s are allowed, and its like lost their point, since they need the writer's bytes uncommitted.

**What is left.** A writer that is cut off from its shard from before the open until its eviction passes for a dead predecessor. Its own descriptors report the loss.

**Test.** `a_write_only_descriptors_sync_tells_of_a_writer_that_was_evicted_after_its_open`, which was the expected failure, and `a_write_only_open_has_no_writer_commit_and_its_sync_tells_of_their_death`.

**Cost,** by counting. A write-only open of a file on which others hold write locks takes one more round trip, and two messages for each holder. Behind a silent holder it waits 1.5 s, as other opens do.

**Since 0.6** [a descriptor that is opened before an eviction excuses no silent writer](../whom-to-tell.md), and a write-only open probes nobody.
