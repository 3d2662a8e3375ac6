# `shoal project -r` left its tree

Rank 1. Breaks P57. Fixed.

**How it showed.** A user put a symlink in the place of a directory that root's command had listed. 99 directories outside the
tree were given the project.

**Cause.** It visited what it had listed by whole paths.

**Fix.** It uses [the one walker](rm-r-leaves-its-tree.md), and sets the project through a descriptor of the inode that was
listed.

**Test.** `no_tool_leaves_a_tree_whose_owner_keeps_exchanging_every_part_of_its_path`.

**Cost.** As for [rm](rm-r-leaves-its-tree.md).
