# Two mappings of one file were different memory

Rank 2. Breaks P32, P34. Partly fixed.

**How it showed.** A program looked up one name of a file, and then opened and mapped another. A synced store through its first mapping was lost.

**Cause.** A thread that finds one file under two names in a row is shown a second inode, for the sake of `rename`. That had pages of its own.

**Fix.** Such an inode cannot be opened or truncated. The daemon answers `ESTALE`, and the kernel walks the path again and gets the file's own.
An `O_PATH` descriptor has no path to walk, so a thread that is seen to be in `open`, `open_tree` or `stat`, or in an open through io_uring, is shown no second inode. One from a call that the daemon
cannot see or does not know (a 32-bit one, `open_tree_attr`, a bind by `mount`) still gives `ESTALE` if it is opened through `/proc`. It takes a thread that has just looked up a name that the file has since lost.

The calls that the daemon does not know could be added to its list. For a thread that it may not trace no cure is known, nor a proof that there is none.

**Test.** `mappings_by_two_names_of_a_file_are_the_same_memory`, `a_file_that_is_held_by_its_new_name_just_after_its_old_one_can_be_opened` and `a_file_that_is_held_by_its_new_name_through_io_uring_can_be_opened`.
Expected to fail: `a_file_that_is_held_by_its_new_name_can_be_opened_though_the_daemon_may_not_trace_its_holder`.

**Cost.** One more walk.
