# A page fault after a lost lock gives `SIGBUS`

Rank 3 (model-labelled). Breaks P47. Given up.

**How it shows.** It is what [an earlier fix](evicted-mapping-gives-sigbus.md) left, and a developer (a model) staged it. A program maps a file under a lock, is evicted, and touches a page that its node does not have.

**Why no cure exists.** A fault ends with a page or with `SIGBUS`. The bytes from under the lock may have been overwritten and collected.
The successor's bytes would be mixed with older pages while the program believes that it has the lock, and a program that only loads would never be told (P45).

**Test.** `a_holder_that_has_lost_its_lock_can_touch_a_page_for_the_first_time` is expected to fail.
