# An unlock missed the stores of a mapping that had just gone

Rank 1. Breaks P34, P42. Fixed.

**How it showed.** An independent tester of this release's fixes (a model) found it. A node locked a lock file, mapped and closed a counter, stored, unmapped and unlocked. The counter kept 455 of 488 steps.

**Cause.** [The unlock](lock-file-misses-stores.md) announced through a handle, and the release in the background had taken the last one.

**Fix.** The unlock announces by the client's inode.

**Test.** `an_unlock_passes_on_the_stores_of_a_mapping_that_has_just_gone`.

**Cost.** None beyond that of the first fix.
