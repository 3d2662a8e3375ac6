# `shoal find` searched another directory than its own

Rank 2. Breaks P2. Fixed.

**How it showed.** Another client renamed a working directory, or a mount's `subdir`, and reused its name. `shoal find .` then
named the files of the new one.

**Cause.** It asked the servers for the path that the kernel remembered.

**Fix.** It starts from the inode that it holds open. If another mount lies within a Shoal mount, it walks through the kernel, and
does not enter that.

**Test.** `find_searches_its_working_directory_whatever_has_that_name_now_and_by_the_shells_patterns`.

**Cost.** On a node with a mount inside a Shoal mount, root's search is only as quick as a user's.
