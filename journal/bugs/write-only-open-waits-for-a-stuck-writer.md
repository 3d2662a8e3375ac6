# A write-only open waited for a writer that could not commit

Rank 3. Breaks P7. Fixed. No release had it.

**How it showed.** An independent tester of the new fixes (a model) cut one writer of a file off from the object servers. A sound node's `O_WRONLY` open took about 120 s in 3 of 3 runs, and twice ended in `ETIMEDOUT`.

**Cause.** [A cure of another bug](write-only-rank-misses-a-dead-rank.md) had that open make the other writers commit.

**Fix.** That cure was taken out.

**Test.** `a_write_only_open_has_no_writer_commit_and_its_sync_tells_of_their_death` shows that the open asks for no commit. Commit 11774ebb has one that showed the wait.

**Cost.** None. The other bug has since got another cure.
