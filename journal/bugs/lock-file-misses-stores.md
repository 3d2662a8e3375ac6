# A lock file did not guard a mapping

Rank 2. Breaks P42. Fixed.

**How it showed.** An independent tester who tried suspected bugs (a model) found it. Two nodes raised a mapped counter under a lock on another file. After 40 steps it was 20, with no error.

**Cause.** An unlock wrote back only the locked file's pages, and a lock refreshed only those.

**Fix.** The daemon lists the open files that have pages. Before a lock ends, it writes back, commits and announces the stores of all of them. After a lock is taken, it refreshes those that no writer keeps up to date.

**Test.** `every_end_of_a_turn_brings_its_stores_into_the_other_nodes_mapping`, `a_lock_file_guards_a_mapping_that_is_only_read`.

**Cost,** by counting. An unlock makes a system call for each file that the node maps for writing. A lock makes a `stat`, mostly from the cache, for each other mapped file.
