# A scan told a file twice that had replaced another

Rank 2. Breaks P125 and P126. Fixed, but for a rare case.

**How it showed.** An independent tester of the tools' fixes (a model) scanned a split directory while jobs renamed `N.tmp` onto `N`. 14 of 328 scans told one file under both names.

**Cause.** The inodes follow [the snapshot](scan-misses-renamed-name.md). A name whose inode had lost its link by then was looked up again, and so gave the renamed file.

**Fix.** Such an inode is told as it is. Only one that has been freed, 45 s or more after the snapshot, is still looked up again, and [its successor can then be told twice](slow-scan-counts-a-file-twice.md).

**Test.** `a_file_that_replaces_another_after_the_snapshot_comes_once`.

**Cost.** None.
