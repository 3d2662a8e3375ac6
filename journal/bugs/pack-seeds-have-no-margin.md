# The simulator's test of packs failed with no promise broken

Rank 4. Breaks P168. Partly fixed.

**How it showed.** `packs_survive_faults_while_they_are_written_and_emptied` failed for a developer (a model). All 40 seeds kept every promise, but only 4 had emptied a sparse pack, and the test requires 5.

**Cause.** Any change of timing deals the seeds anew, and the limit was the mean. Release 0.4 has exactly 5 in those 40 seeds. The new code has 4 in them and 6 in the next 40.

**Fix.** The test runs the same 40 seeds and the next 40. It requires the same shares as before: one run in eight empties a pack, and three in four share one. A first form kept the count of five, which an independent reader (a model) judged weaker.
So the test still has no margin, and the next change of timing can fail it. Seeds that must empty a pack amid faults would cure that.

**Test.** That test.

**Cost.** The test takes twice as long.
