# A copy of a local cluster used the original's marks

Rank 4. Fixed.

**How it showed.** By a reading of the code (by a model). It takes a `marks_dir` that was set by hand to an absolute path.

**Cause.** A copied folder's configs were pointed at its own disks and keys, but not at its own marks.

**Fix.** A `marks_dir` within the folder follows it. One outside is given up for the default by a copy, and kept by a cluster that was moved.

**Test.** `a_copy_keeps_its_marks_apart_and_a_moved_cluster_keeps_those_that_it_had`.

**Cost.** None.
