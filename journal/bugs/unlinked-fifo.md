# What was held without an open turned stale after its unlink

Rank 2. Breaks P23. Partly fixed.

**How it showed.** 45 s after the unlink, an open FIFO, an `O_PATH` descriptor and a bind-mounted file gave `ESTALE`.

**Cause.** The kernel opens none of these through the daemon, so nothing kept their inodes.

**Fix.** The daemon keeps the last attributes of each inode until the kernel forgets it, and answers from them once the shard has
none. A regular file whose last name goes through this mount is reported as open until the kernel forgets it, which it does at
once unless a program holds it.

For any other unlink, the daemon has the kernel drop the unused names of files that have lain idle for 10 s (`FUSE_NOTIFY_PRUNE`). What it does not
forget then is held. The daemon reports those as open (`unopened.rs`). A file with pages is spared the drop, and its shard is asked every 10 s whether it has a name.

Left: Linux before 6.18 has no such notification, and there the *bytes* of such a file still go 45 s after another client or the preload library unlinks it.
`FUSE_NOTIFY_INVAL_ENTRY` will not do for a live file, as `d_invalidate` detaches whatever is mounted on it. The same is left with a `kernel_cache` of over 20 s,
and if its owner meets a quota before the file has been found held, as the shard then reaps it early.

**Test.** `what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not`, whose last step is expected to
fail before Linux 6.18. Expected to fail: `a_file_that_has_just_been_held_by_its_path_outlives_its_unlink_at_a_quota`.

**Cost.** About 400 bytes of the daemon's memory for each inode in the kernel's cache, by the sizes of the types. The kernel keeps a closed file's name for
20 s at most, and its pages for ten minutes. While it has such pages or held files, a node sends each of their shards a request every 10 s.
