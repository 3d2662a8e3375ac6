# A job that had outlived its script went on after their `flock` was lost

Rank 2. Breaks P45. Fixed.

**How it showed.** A process took a `flock` and forked, and the parent ended. After an eviction the child wrote, truncated, renamed and removed files with no error.

**Cause.** The fence took for holders only those who descend from the descriptor's opener or locker. A daemon no longer does.

**Fix.** A process that has the file open also counts, unless it or an ancestor has opened a descriptor of it that lost no lock.

**Test.** `a_job_that_has_outlived_its_script_changes_nothing_once_their_flock_is_lost`.

**Cost.** While a lost lock is open on a mount, each process that changes anything there has its descriptors read once. A bystander that has that file open is fenced too, if the thread that opened it is gone. [A later fix](orphan-slips-through-the-count.md) has replaced this rule.
