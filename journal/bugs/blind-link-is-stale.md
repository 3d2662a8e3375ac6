# `link` could give `ESTALE` under a daemon that cannot read kernel stacks

Rank 3. Breaks P22. Fixed.

**How it showed.** It was found by reading, and not staged on a mount.

**Cause.** Such a daemon may spend the kernel's one retry on a directory that another mount has moved. If the source was replaced in the second try, the daemon took that for the first, and asked for a third.

**Fix.** It notes why it has asked for the second try. The call then gives `ENOENT`, as ext4's does when its source is replaced.

**Test.** `a_link_asks_for_no_third_try_if_a_moved_directory_has_taken_its_first`.

**Cost.** None.
