# No purge reached below 64 levels

Rank 2. Breaks P72. Fixed.

**How it showed.** An old file 70 directories down stayed, and the purge blamed a read-only mount.

**Cause.** The daemon was given a path from the top, and declines one of more than 64 names.

**Fix.** It is shown the directory itself, by [the one walker](rm-r-leaves-its-tree.md). That keeps 256 directories open, for a
second at most, and finds others again from the nearest. So depth takes no descriptors, and a directory that is moved out while
its files are watched is spared.

**Test.** `the_tools_reach_below_the_longest_path_and_a_purge_spares_what_is_moved_out_meanwhile`.

**Cost.** As for [rm](rm-r-leaves-its-tree.md).
