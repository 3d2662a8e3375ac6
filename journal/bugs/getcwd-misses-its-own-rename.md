# `getcwd` missed a rename by its own mount

Rank 3. Breaks P2. Fixed.

**How it showed.** A mount had seen `p`. Another moved it, and a program on the first entered `p/job` in its new place. The first mount then renamed `p`. That took 1.1 s, and in 6 of 8 tries `getcwd` told the old name after it.

**Cause.** The kernel had `p` as two inodes, and the working directory was below the new one. The watcher brought the old one to the new place too, where it took the name. So the rename moved only that one, and held the lock that the watcher needed to move the other.

**Fix.** Each watch keeps which inode has the name, and gives the name back to it. A working directory that is below an inode without a name is moved below the one that has it.

**Test.** `getcwd_follows_its_own_mounts_rename_of_a_directory_that_another_had_moved`.

**Cost.** None.
