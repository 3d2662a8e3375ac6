# A read that an eviction overtook missed its own mount's committed write

Rank 2. Breaks P30, P38. Fixed.

**How it showed.** In two of six runs of 300 s under evictions, once each. A read-only descriptor's read waited for a commit while its mount was
paused and evicted. It gave the bytes from before that commit, which other mounts had read.

**Cause.** The commit's answer was lost, so the client took the writes for dropped. The read went on with what the ended session knew.

**Fix.** A read during which the session has ended is made again in the next, also if it has succeeded.

**Test.** `a_read_that_an_eviction_overtakes_shows_a_commit_whose_answer_was_lost`.

**Cost.** None.
