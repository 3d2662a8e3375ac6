# A write-only descriptor's `fsync` hid a dead writer

Rank 1. Breaks P96. Fixed from level 5 on.

**How it showed.** An independent tester of this release's fixes (a model) found it. One rank created a file, and a second opened it `O_WRONLY`. The first wrote, and its node died. The second then wrote and synced with no error, and half the file was gone.

**Cause.** A descriptor that is opened behind a silent writer [is not told of that writer](fsync-hides-an-evicted-writer.md), so that a job can restart. A write-only open asked no writer, and so took any for silent.

**Tried in vain.** To tell every descriptor failed two stories in which a successor appends behind a dead writer.

**Fix.** A write-only open that meets other writers asks them to commit, as an `O_RDWR` open does. Only a writer that does not answer counts as silent. An open that empties the file asks nobody.

**Test.** `a_write_only_descriptors_sync_tells_of_a_writer_that_was_evicted_after_its_open`, which was an expected failure before the fix. The tester's script passes too.

**Cost,** by counting. Such an open takes one more request and the other writers' commits, or 1.5 s beside a silent writer. [A writer that cannot commit](write-only-open-waits-for-a-stuck-writer.md) holds it up for 120 s.

**Left.** [A stall at the open](pause-at-the-open-hides-a-later-death.md) still hides a later death.
