# A very deep working directory stalled its whole node

Rank 3. Breaks P74. Fixed.

**How it showed.** A program entered a directory 20,000 levels deep. Any `stat` on that node then took up to 7 s, for as long as it stayed there. The bug came with [another fix](getcwd-misses-its-own-rename.md), and was in no release.

**Cause.** Each directory above a working directory is watched. At each look each of them walked up to the root, under the lock of the inode table.

**Fix.** The table keeps what a walk has found, until one of those directories gains or loses a place.

**Test.** `the_levels_of_a_deep_tree_share_one_walk_to_the_root`. `a_directory_is_reachable_while_all_above_it_have_their_names` compares what is kept with a plain walk.

**Cost.** One entry for each watched directory.
