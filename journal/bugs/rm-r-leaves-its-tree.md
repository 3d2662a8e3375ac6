# `shoal rm -r` removed trees other than its own

Rank 1. Breaks P13, P72. Fixed.

**How it showed.** While root removed a user's tree, the user put a symlink in the place of a directory above it. Another user's
tree went, or one on the local disk. So did a checkpoint that was renamed to the top's name meanwhile.

**Cause.** The command listed by whole paths, and ended with `remove_dir_all(path)`, which walked the path anew.

**Fix.** One walker serves `rm`, `purge`, `project` and `find` (`cli/src/tree`). It finds the top once, following only root's
symlinks and the caller's, and holds it open. Below that it opens one name at a time, with no symlink and no change of mount, and
goes on only if the inode is the one that was listed. The daemon is shown each directory's descriptor. What it declines goes to
`unlinkat`. The top's name goes only if it still stands for the emptied directory. No library fitted: those that walk by
descriptors read one directory at a time, and cannot come back to one 45 s later, as a purge must.

**Test.** `no_tool_leaves_a_tree_whose_owner_keeps_exchanging_every_part_of_its_path`,
`rm_leaves_a_new_tree_that_has_taken_the_name_of_its_own`, `no_tool_follows_another_users_symlink_or_enters_another_mount`.

**Cost.** A `stat` and a connection to the daemon for each directory; 1,050 directories with 2,000 files took 2.9 s,
where `rm -r` took 16.7, and 3,000 levels took 23 s (one run each, on a busy machine). A path through another user's symlink is
refused. A symlink on the mount at the end of a path is no longer followed by `find`, `purge` and `project`, unless a slash ends
it. Files that are made during a removal stay, and it then fails, as `rm -r` does.
