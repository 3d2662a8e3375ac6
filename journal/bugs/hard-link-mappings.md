# Two mappings of one file were different memory

Rank 2. Breaks P32, P34. Fixed, but for programs outside the daemon's container.

**How it showed.** A program looked up one name of a file, and then opened and mapped another. A synced store through its first mapping was lost.

**Cause.** A thread that finds one file under two names in a row is shown a second inode, for the sake of `rename`. That had pages of its own.

**Fix.** Such an inode cannot be opened or truncated. The daemon answers `ESTALE`, and the kernel walks the path again and gets the file's own.
An `O_PATH` descriptor has no path to walk, so only a thread whose kernel stack shows a rename is shown a second inode. At first the daemon went by a list of calls that are no rename. That missed
32-bit calls, `open_tree_attr` and a bind by `mount`.

A thread outside the daemon's namespace of process ids has no stack to show, and may be in a rename. If it has just looked up a name that the file has since lost, its `O_PATH` descriptor gives `ESTALE` when it is opened through `/proc`.

**Test.** `mappings_by_two_names_of_a_file_are_the_same_memory`, `a_file_that_is_held_by_its_new_name_just_after_its_old_one_can_be_opened` and `a_file_that_is_held_by_its_new_name_through_io_uring_can_be_opened`.
`a_file_that_is_held_by_its_new_name_through_a_bind_mount_can_be_opened`.

**Cost.** Two reads of a stack when a thread finds a file under a second name, and the first has gone.
