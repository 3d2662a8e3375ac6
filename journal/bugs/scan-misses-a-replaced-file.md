# A scan missed a name whose file was being replaced

Rank 2. Breaks P19, P125, P126. Fixed.

**How it showed.** An independent tester of the tools (a model) replaced eight files by renames from other directories. `shoal find` and `shoal du` left one out in about 1 of 80 scans, and exited 0.

**Cause.** A scan reads names first, and then the inodes that are on other shards. It dropped a name whose inode had lost its link in between.

**Fix.** Such a name is looked up again, as by `stat`. It is dropped only if it is absent.

**Test.** `a_scan_tells_of_every_name_whose_file_is_being_replaced`. Without the fix 2 of its 600 scans missed a name, so it can pass by chance.

**Cost.** One lookup for each name that goes or changes during a scan.
