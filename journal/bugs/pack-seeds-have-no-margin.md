# The simulator's test of packs failed with no promise broken

Rank 4. Breaks P168. Fixed.

**How it showed.** `packs_survive_faults_while_they_are_written_and_emptied` failed for a developer (a model). All 40 seeds kept every promise, but only 4 had emptied a sparse pack, and the test requires 5.

**Cause.** Any change of timing deals the seeds anew, and the limit was the mean. Release 0.4 has exactly 5 in those 40 seeds. The new code has 4 in them and 6 in the next 40.

**Fix.** Of its 80 seeds, every fourth now begins with a sparse pack, which can be emptied only once the second storm of faults has begun. Each of those 20 seeds fails unless the pack was there, is emptied, and its files read right.
The test also requires that 15 seeds reach the mark of an emptied pack, where it required 10.

**Tried in vain.** Twice the seeds with the same shares reached exactly 10 of 80. Writing the files once, with no look at the result, reached the mark in 19 seeds.

**Test.** That test. Its planted packs are written before the faults, so `a_pack_that_was_written_while_servers_died_is_emptied` stages the other case.

**Cost.** The test takes twice as long as in release 0.4.
