# A read across two large segments mixed two versions

Rank 2. Breaks P39. Fixed.

**How it showed.** With 60,000 extents in a segment, 65 of 294 reads across its end showed halves of two writes.

**Cause.** The two segments came in two answers, whose versions nobody compared.

**Fix.** If the versions differ, all the answers are asked for again, at the same time.

**Test.** `a_read_across_segments_that_come_one_by_one_shows_one_version`.

**Cost.** Such a read fetches its segments again for as long as commits come between them. Beside a writer that syncs without a pause, 81
reads were made in 10 s where there had been 294, on a busy machine.
