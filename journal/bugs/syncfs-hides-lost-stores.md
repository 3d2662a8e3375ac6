# `syncfs` succeeded after stores were lost

Rank 1. Breaks P35, P97. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. A program mapped a file, closed it, stored 8 MiB under a quota of 1 MiB, and unmapped it. `syncfs` and a new descriptor's `fsync` both succeeded.

**Cause.** A loss belonged only to the handles that were open, and the last of those had no `close` left.

**Fix.** Every loss passes through `LossHistory::note`, which keeps it on record after the file's last close. Unless a `close` has reported it, it fails the next `syncfs`, and the file's next `fsync` through any descriptor. A plain `sync` has no way to report, and so does not use the record up.
The record has room for 262,144 files. Beyond that some are only logged, and `syncfs` still fails.

**Test.** `a_loss_that_no_call_has_reported_fails_the_next_syncfs_and_the_next_fsync`, `stores_that_are_lost_after_the_last_close_fail_the_next_fsync`.
`a_refused_commit_spares_truncations_and_later_handles` required that a later handle's first sync succeed, which was the bug. It now requires one failure and then success.

**Cost,** by counting. A few bytes for each file with an unreported loss.
