# After `rm -r` and `mkdir -p`, undelete went by wall clocks deep in the tree

Rank 2. Breaks P114. Fixed from level 5 on.

**How it showed.** An independent tester of the newest fixes (a model) ran a job twice that makes `run/out/day/result` and removes `run`. One server's wall clock was a minute ahead. The first result came back for 4 and 7 of 40 jobs.

**Cause.** [The order of two directories](undelete-prefers-a-live-directorys-older-file.md) was trusted only if one shard had given out both ids. The second `out` has another home than the first, so the two `day`s had ids of two shards.

**Fix.** A directory inherits its parent's order, if it was made in that parent. A move to another parent now marks it.

To trust the order wherever ids tell nothing was rejected. A directory that is moved into the new tree may bring older deletions, and would give the wrong file with right clocks.

**Test.** `the_latest_file_of_a_remade_tree_comes_back_whatever_the_wall_clocks_say`, and `a_directory_that_is_moved_into_a_remade_tree_brings_no_older_file_back`.

**Cost.** A few bytes in each moved directory, once any project keeps deleted files.
