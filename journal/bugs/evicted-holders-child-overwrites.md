# An evicted holder's child overwrote the next holder's file

Rank 1. Breaks P45, P46. Fixed in 0.6. Found by a review of release 0.5 (a model).

**How it showed.** A program took a `flock` and wrote a draft. Its mount was evicted, and another node took the lock and saved the result. The first program then ran `mv draft result`, which succeeded, in 3 of 3 runs of that review.

**Cause.** The fence took a process for a holder only if it had a descriptor or a mapping of the lock. Python's `subprocess` closes those in the child.

**Fix.** [The fence goes by the user.](../fence-by-user.md)

**Test.** `a_holders_child_that_has_no_descriptor_of_the_lost_lock_cannot_replace_the_next_holders_file`.
