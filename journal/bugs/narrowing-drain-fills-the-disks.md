# A drain begins to narrow groups though the result cannot fit

Rank 4. Breaks P146. Fixed, and in no release.

**How it showed.** An independent tester of the new fixes (a model) drained five of ten object servers at 40%. The narrowing, which cannot be undone, filled the others to 76 to 88%, and `--wait` had not failed after 207 s, in 2 of 2 runs. Drains that were ordered one after another also passed the check for room. No write gave `ENOSPC`.

**Cause.** The check for room took the objects to be as wide as their groups were now. So each drain of a row counted only its own step of narrowing, though the rewriting for the earlier ones had hardly begun. Bytes on their way to an heir counted nowhere. And `--wait` took any narrowing for progress.

**Fix.** The check compares all that the pool stores, grown from its widest retired position to the final code, with the disks that stay. It leaves the 5% that rewrites do not take, and counts on no disk for more than one fragment of each object.
`--wait` fails once a narrowing has changed nothing in the status for 90 s.

**Test.** `drains_in_a_row_narrow_no_further_than_the_data_fits`, `a_drain_does_not_count_on_more_of_a_large_disk_than_one_fragment_of_each_object` and `the_wait_for_a_drain_ends_when_its_narrowing_stands_still`.

**Cost.** During moves the estimate is too high, so `status` may say for a while that a drain lacks room which it will get. The first drains of a row still go ahead if they fit by themselves, and may fill the disks to 95%.
