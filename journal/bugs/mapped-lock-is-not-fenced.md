# A lock that only a mapping kept fenced nobody

Rank 1. Breaks P45, P46. Fixed; wholly in 0.6.

**Since 0.6,** with [the fence by user](../fence-by-user.md): what was left is cured, and its expected failure is a plain test. The rest of this page tells of release 0.5.

**How it showed.** An independent tester of bytes and locks (a model) found it. A program took a `flock`, mapped the file and closed it. After its mount's eviction it overwrote what its successor had saved, with no error.

**Cause.** The fence took a process for a holder only if it had a descriptor of the locked file.

**Fix.** The daemon tells a descriptor's release from its twin's. While only a mapping keeps a lost lock, the lock's opener, its locker and their descendants are fenced without a look at their descriptors. Their stores through other closed mappings are refused too.

A child that had only the mapping, and had outlived its parent, still escaped. So the fence also reads the mappings of any other process, while only a mapping keeps the lost lock, or the file has no other handle on the node.

**Left.** `/proc` does not tell which handle a mapping keeps. A holder that has only the mapping escapes while another process has the descriptor, and the node has a sound handle of the file too.
To fence every mapper then would fail all who run a program or map a database whose lock one process has lost.

**Test.** `a_lost_lock_that_only_a_mapping_keeps_fences_its_holder_until_the_munmap`, and `a_job_is_fenced_that_has_only_a_mapping_of_the_lost_lock`, which failed without the look at mappings.
`a_job_that_only_maps_the_lost_lock_is_fenced_while_another_has_its_descriptor` has an expected failure for what is left.

**Cost,** by counting. While only a mapping keeps a lost lock, the locker's descendants and the node's other mappers of that file are fenced too. A look at mappings can wait for a page fault, and gives `EIO` after 10 s.
