# A `rename` between two links to one file needed rights

Rank 3. Breaks P24. Fixed.

**How it showed.** In a comparison with ext4. A stranger's `rename` between two links to one file, in a sticky directory, gave `EPERM`. On ext4 it does nothing, and succeeds.

**Cause.** The kernel would answer such a call alone. But the two names also look like that when another client has made the same rename between the two lookups, and then both would be told that they had moved the file.
So the daemon showed the kernel two inodes, and the kernel checked the rights of a real rename before it asked.

**Fix.** The daemon shows one inode if both names have stood for the file at one instant. It looks them up between two looks at the file's change time, which must agree.
A second lookup of the source alone would not do, as the file may have been moved back. If the file changes during each of 100 tries, the kernel is shown two inodes as before.

**Test.** `anybody_may_rename_one_link_of_a_file_to_another`. In half the rounds of `of_two_mounts_that_make_the_same_rename_only_one_succeeds` the file has a second link.

**Cost.** Four more questions, mostly to the cache, when a thread looks up two names of one file in a row.
