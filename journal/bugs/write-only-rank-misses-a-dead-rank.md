# A write-only descriptor's `fsync` can still hide a dead writer

Rank 1. Breaks P96. Open.

**How it showed.** An independent tester of this release's fixes (a model) found it. One rank created a file, and a second opened it `O_WRONLY`. The first wrote, and its node died. The second then wrote and synced with no error, and half the file was gone.

**Cause.** A descriptor that is opened behind a silent writer [is not told of that writer](fsync-hides-an-evicted-writer.md), so that a job can restart. A write-only open asks no writer, and so takes any for silent.

**Tried in vain.** To tell every descriptor failed two stories in which a successor appends behind a dead writer.

**Left to try.** A write-only open could probe the file's writers without recalling their locks. That takes a new query.

**Test.** `a_write_only_descriptors_sync_tells_of_a_writer_that_was_evicted_after_its_open`, an expected failure.
