# A lock that only a mapping kept fenced nobody

Rank 1. Breaks P45, P46. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. A program took a `flock`, mapped the file and closed it. After its mount's eviction it overwrote what its successor had saved, with no error.

**Cause.** The fence took a process for a holder only if it had a descriptor of the locked file.

**Fix.** The daemon tells a descriptor's release from its twin's. While only a mapping keeps a lost lock, the lock's opener, its locker and their descendants are fenced without a look at their descriptors. Their stores through other closed mappings are refused too.

**Not chosen.** A look at a process's mappings could wait for a page fault that waits for the daemon. So a child that has inherited only the mapping, and has outlived its parent, is still not fenced.

**Test.** `a_lost_lock_that_only_a_mapping_keeps_fences_its_holder_until_the_munmap`.

**Cost,** by counting. A descendant that has not inherited the mapping is fenced too, until the `munmap`.
