# A `stat` after a `chmod` and another node's rename hung the whole mount

Rank 3. Breaks P7, P53. Fixed.

**How it showed.** A random load of an independent tester of the clients (a model) hung with no fault. One node set a file's mode, another renamed the file, and two threads on the first looked at both names. All 512 of the daemon's blocking threads then waited for the daemon, in 4 of 4 runs.

**Cause.** Before it sends a size, the daemon looks whether its last reply for the inode has landed, and opens the inode by number for that. If the kernel has just dropped the inode, it asks the daemon for it, as it does for a file handle. That reply looked again, without end.

**Fix.** The daemon answers its own opens by number with `ESTALE`. An inode that the kernel does not hold has no reply to land.

**Test.** `stats_of_both_names_return_after_another_node_has_renamed_a_file_whose_mode_was_set`, which failed without the fix.

**Cost.** None.
