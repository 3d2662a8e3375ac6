# A write-only open waits for a writer that cannot commit

Rank 3. Breaks P7. Open, and new in release 0.5.

**How it showed.** An independent tester of the new fixes (a model) cut one writer of a file off from the object servers. A sound node's `O_WRONLY` open took about 120 s in 3 of 3 runs, and twice ended in `ETIMEDOUT`. Release 0.4 takes 0.1 s.

**Cause.** [That open now has the other writers commit](write-only-rank-misses-a-dead-rank.md), though it needs only to know which are silent. That fix stays, since the bug that it cured lost data.

**Left to try.** Probe the writers without recalling their locks, or limit the wait and then take nobody for silent. No cure has been tried.

**Test.** `a_write_only_open_does_not_wait_for_a_writer_that_cannot_commit`, an expected failure.
