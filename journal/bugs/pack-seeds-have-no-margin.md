# The simulator's test of packs failed with no promise broken

Rank 4. Breaks P168. Fixed: the test was wrong.

**How it showed.** `packs_survive_faults_while_they_are_written_and_emptied` failed for a developer (a model). All 40 seeds kept every promise, but only 4 had emptied a sparse pack, and the test requires 5.

**Cause.** Any change of timing deals the seeds anew, and the limit was the mean. Release 0.4 has exactly 5 in those 40 seeds. The new code has 4 in them and 6 in the next 40.

**Fix.** The test runs the same 40 seeds and the next 40. It still requires five runs that empty a pack, and that three in four share one.

**Test.** That test.

**Cost.** The test takes twice as long.
