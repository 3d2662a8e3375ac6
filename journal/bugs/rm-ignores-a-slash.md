# `shoal rm file/` removed the file

Rank 4. Fixed.

**How it showed.** It was a lead from earlier testing (by a model). The command exited 0, where `rm` refuses. It also removed a symlink that was named so.

**Cause.** The command dropped the slash before it looked at the name.

**Fix.** It refuses such a path unless it is a directory.

**Test.** `rm_takes_a_whole_tree_and_nothing_beyond_it_or_beyond_the_callers_rights`.

**Cost.** None.
