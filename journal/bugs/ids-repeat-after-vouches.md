# Inode numbers can repeat after very many vouches

Rank 1. Breaks P13, P21. Open.

**How it showed.** A model listed it from the cost of [an earlier cure](ids-repeat-after-a-vouch.md). It has not been seen in a cluster.

**Cause.** A shard has 2⁴³ numbers, and skips 2³⁶ for each of its term's first 96 leaps. A vouch takes one to four leaps. [A restore's leap by the time](restore-reuses-inode-numbers.md) has a bound too.

**Fix.** None was tried, for lack of time. The managers could log a bound on each shard's numbers, and file handles could carry the birth time.

**Test.** `every_leap_of_the_term_skips_inode_numbers`, an expected failure.

**Cost.** None.
