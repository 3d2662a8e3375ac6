# A `flock` that ended without `close` left its node's stores uncommitted

Rank 2. Breaks P42. Fixed, and never released.

**How it showed.** An independent tester of this release's fixes (a model) found it. A lock file guarded a mapped file, and the lock ended by an exit, `close_range` or `dup2`. The next holder, on another node, loaded old bytes 30 of 30 times.

**Cause.** [An earlier fix](closed-lock-waits-for-a-bystander.md) committed the stores only in a flush whose thread was seen in `close`.

**Fix.** Every flush of a lock's holder commits them, and looks at no stack for that.

**Test.** `a_lock_that_ends_without_a_close_passes_on_the_stores_of_another_file`.

**Cost.** A holder's exit or `execve` waits for that commit.

**A changed test.** The helper that stages evictions took a lock by a process that exited. That now saved the stores which one test must lose, so the process stays. No assertion changed.
