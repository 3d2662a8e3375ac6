# A purge of a bind mount removed what it was told to spare

Rank 1. Broke C5. Fixed; no release had it. Found by an independent tester of jobs, limits and killed programs (a model).

**How it showed.** With `/scratch/keep/sub` bound on `/data`, `shoal purge --exclude /scratch/keep /data` removed the old files of `keep/sub`.

**Cause.** The purge refuses an exclusion that holds the whole tree, which it tells by paths, and one on another mount, which it told by the device number. A bind mount has the same device and other paths.

**Fix.** The purge compares the mounts' ids.

**Test.** `a_purge_spares_what_is_excluded_and_removes_only_the_directories_that_it_has_emptied`.

**Cost.** Each `--exclude` must lead through the same mount as the tree.
