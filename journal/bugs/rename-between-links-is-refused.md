# A `rename` between two links to one file needs rights

Rank 3. Breaks P24. Open.

**How it showed.** In a comparison with ext4. A stranger's `rename` between two links to one file, in a sticky directory, gave `EPERM`. On ext4 it does nothing, and succeeds.

**Cause.** The kernel would answer such a call alone. But the two names also look like that when another client has made the same rename between the two lookups, and then both would be told that they had moved the file.
So the daemon shows the kernel two inodes, and the kernel checks the rights of a real rename before it asks.

**Fix.** None has been tried. The daemon could show one inode if it finds the source's name still there after it has looked the target up.

**Test.** `anybody_may_rename_one_link_of_a_file_to_another` is expected to fail.

**Cost.** None.
