# A program's exit counted as having reported a loss

Rank 1. Breaks P97. Fixed.

**How it showed.** An independent tester of this release's fixes (a model) found it. A program wrote, its mount was evicted, and it exited with the file open. `sync -f` and `sync FILE` succeeded with 0 of 3,000 bytes.

**Cause.** Any failed flush used up [the record of the loss](syncfs-hides-lost-stores.md). The kernel also flushes at an exit, an `execve` and a `dup2`, and drops the error.

**Fix.** A flush counts as a report only if its thread is seen in `close`.

**Test.** `a_close_that_nobody_hears_of_hides_no_loss_from_a_sync`.

**Cost.** A look at a kernel stack for each failed flush. Where the daemon cannot look, the next sync reports the loss once more.
