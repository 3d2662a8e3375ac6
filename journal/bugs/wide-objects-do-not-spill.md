# Objects with large stripes did not spill into a smaller pool

Rank 2. Breaks P120. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** With `setstripe -S 4M`, a full pool of nine servers and an empty one of six, 5 of 10 files gave `ENOSPC`.

**Cause.** The buffer was sized for the wide pool. A fragment has at most 4 MiB, so the narrow pool had no code for it.

**Fix.** A buffer that cannot be placed whole is stored as objects of 4 MiB, which every code takes.

**Test.** The simulator's `the_widest_objects_spill_into_a_narrower_pool`.

**Cost.** Such a buffer makes more objects and extents.

**A first try** sized every buffer for the narrowest pool that it might spill into. That shrank objects that never spill, and did not cure [a pool that narrows](narrowing-drops-buffered-writes.md).
