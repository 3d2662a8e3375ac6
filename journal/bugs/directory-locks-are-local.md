# A lock on a directory holds on its own node only

Rank 2. Breaks P41. Given up.

**How it showed.** Two mounts both held an exclusive `flock` on one directory, and neither got an error.

**Cause.** The kernel makes no request. `fuse_dir_operations` (`fs/fuse/dir.c`) has neither `flock` nor `lock`, so `flock` and
`vfs_lock_file` (`fs/locks.c`) use the node's own table.

**Fix.** None is possible in a FUSE file system. The daemon sees the same `OPENDIR` and `RELEASEDIR` whether or not the program takes a
lock between them, so it can neither pass the lock on nor refuse it.

**Test.** Expected to fail: `a_lock_on_a_directory_keeps_other_mounts_out`.

**Cost.** None.
