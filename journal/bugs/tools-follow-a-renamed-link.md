# Root's tools followed a symlink of root's that a user had renamed

Rank 3. Breaks P13, P72. Fixed.

**How it showed.** Root had left a symlink to another tree in a user's directory. The user called it `tmp`, and root's `shoal rm -r home/tmp/in` removed `in` from that other tree.

**Cause.** On the way to a tree, a symlink was trusted by its owner alone. Whoever may write to its directory chooses its name.

**Fix.** Root follows no symlink in a directory in which another user can rename it.

**Test.** `no_tool_follows_another_users_symlink_or_enters_another_mount`.

**Cost.** Root must name what such a link leads to.
