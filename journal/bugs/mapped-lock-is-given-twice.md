# A lock that only a mapping kept was given twice

Rank 2. Breaks P41. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. After `flock`, `mmap` and `close`, the next open on that node got the same exclusive lock, and its `close` freed the lock for all nodes: 19 of 20 times.

**Cause.** The kernel names the owner after the address of its `struct file`. A mapping keeps only the twin's file, so the next open got that address.

**Fix.** A `flock` or an open-file lock goes by the number of its handle, which is never used again. Where the daemon cannot see which kind an `fcntl` lock is, it renames an owner whose name a closed but mapped handle still uses.

**Test.** `a_lock_that_only_a_mapping_keeps_is_not_given_again`.

**Cost,** by counting. A small table for each handle that takes `fcntl` locks.
