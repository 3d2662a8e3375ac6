# A mapping's first load under a lock file gave old bytes

Rank 2. Breaks P42. Fixed.

**How it showed.** An independent tester of this release's fixes (a model) mapped a file read-only, took a lock file, and only then loaded from the mapping. It had the bytes as of the open, 20 of 20 times.

**Cause.** [A lock refreshed](lock-file-misses-stores.md) only the files that had pages, and a fetch asks nobody.

**Fix.** On a mount that has taken any lock, a file's first fetch first learns what is committed.

**Test.** `a_lock_file_guards_a_mapping_that_is_only_read`. Its first round had stored the byte that was there already.

**Cost,** by counting. One request at that fetch, unless the inode is cached.
