# `shoal project -r` and `shoal migrate` skipped what was renamed meanwhile

Rank 2. Breaks P57, P123 and P125. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A job renamed `runN.tmp` to `runN` while `shoal project -p 17 -r` ran. The command exited 0, and left 107 of 401 inodes outside the project. `shoal migrate` left 9 of 200 files where they were.

**Cause.** The commands reach what they have listed by its names, so that they stay in their tree. They took a name that had gone for a deleted file. So did the crawl that `find`, `du`, `rm` and `purge` use where the daemon cannot scan.

**Fix.** A command notes the inodes that it has missed, searches the tree for them at the end, and goes on from their new names. After eight such rounds it fails, and says what keeps changing. The crawl also lists a directory again if a name goes before its `stat`.

**Not chosen.** Failing at each miss would fail beside every job that deletes a file. Listing only the parent again would not find a move to another directory. Opening by inode number takes root, and could leave the tree.

**What is left.** A file that moves to another directory while a scan runs can still [be missed by that scan](scan-misses-renamed-name.md), as by `find`. If the last search is a crawl, it also passes over a directory that is renamed just then. `shoal purge` leaves the files of a directory that is renamed after their listing to its next run. `shoal rm` fails in that case, since the top is not empty.

**Test.** `a_project_takes_in_what_is_renamed_or_moved_meanwhile`, `a_migration_moves_the_files_of_directories_that_are_renamed_meanwhile` and `a_search_that_crawls_reads_directories_that_are_renamed_meanwhile` failed without the fix.

**Cost.** One more scan of the tree's names for each round, also if the missed files were only deleted. A quiet tree costs nothing more.
