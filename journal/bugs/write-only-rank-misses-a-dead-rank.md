# A write-only descriptor's `fsync` can still hide a dead writer

Rank 1. Breaks P96. Open.

**How it showed.** An independent tester of this release's fixes (a model) found it. One rank created a file, and a second opened it `O_WRONLY`. The first wrote, and its node died. The second then wrote and synced with no error, and half the file was gone.

**Cause.** A descriptor that is opened behind a silent writer [is not told of that writer](fsync-hides-an-evicted-writer.md), so that a job can restart. A write-only open asks no writer, and so takes any for silent.

**Tried in vain.** To tell every descriptor failed two stories in which a successor appends behind a dead writer.

Commit 26317b20 had the open make other writers commit, as an `O_RDWR` open does. That cured the case, and was taken out again. The open [could wait 120 s](write-only-open-waits-for-a-stuck-writer.md).
Also `another_writer_misses_nothing_when_a_metadata_server_dies_silently` took 5.5 s where 4 s are allowed, and its like lost their point, since they need the writer's bytes uncommitted.

**Left to try.** A write-only open could probe the file's writers without recalling their locks. That takes a new query.

**Test.** `a_write_only_descriptors_sync_tells_of_a_writer_that_was_evicted_after_its_open`, an expected failure.
