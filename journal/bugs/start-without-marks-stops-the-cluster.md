# A cluster that had run without its hosts' marks stopped when they were back

Rank 3. Breaks P12, P138. Fixed. Found by an independent tester of the core (a model).

**How it showed.** Only the find's name was left, so this staging may differ from the tester's. All servers started once without their [marks](../host-marks.md), as when `/var/lib` is mounted late. At the next start, with the marks back, every disk counted as old, and the cluster waited for a vouch.

**Cause.** A disk that its host did not know drew a random lineage. The mark that came back did not know that one.

**Fix.** Such a disk's next lineage is its last one plus its count of syncs. A mark can thus tell that the disk descends from the one that it knows, and that it had come as far.

**Test.** `a_mark_that_was_away_for_some_starts_still_tells_the_latest_disk_from_old_ones`, and `a_cluster_that_has_run_without_its_marks_goes_on_when_they_are_back` on real processes.

**Cost.** An old disk passes for a descendant once in 16 million times. It can also pass if it starts twice without any mark, and outruns the latest disk in between.

**Not chosen.** Keeping the lineage is simpler. But an old disk that ran without its mark would outrun the latest one, and each would pass for the other.
