# A synchronous write that was cut short reported bytes that were not saved

Rank 1. Breaks P13. Fixed. No release had it: it came with [the cure of another](large-write-in-part.md).

**How it showed.** A mount was killed during one `write` of 512 MiB with `O_SYNC`. The call returned 264,241,104, and the file was empty. After a bad address in mid-buffer it returned 2 MiB, and none was committed.

**Cause.** Such a call was committed once, with its last part. But `fuse_direct_io` returns the count of the parts that were answered, and drops the error of a later one. So a death, an eviction or a refused commit became a short success.

**Fix.** With `O_SYNC` or `O_DSYNC` each part is committed before it is answered. The call still keeps its write lock throughout, so nobody reads or writes between its parts.

**Test.** `what_a_synchronous_write_has_done_before_it_is_cut_short_is_committed`, and in the simulator `a_piece_of_a_long_write_can_be_saved_after_an_eviction_that_took_nothing`.

**Cost.** A commit for each MiB, as in release 0.2. A node's death can leave a part of such a call, and of another large write to that file which the node has under way.
