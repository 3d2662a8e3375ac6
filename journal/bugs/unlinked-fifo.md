# What was held without an open turned stale after its unlink

Rank 2. Breaks P23. Fixed, but for two cases before Linux 6.18.

**How it showed.** 45 s after the unlink, an open FIFO, an `O_PATH` descriptor and a bind-mounted file gave `ESTALE`.

**Cause.** The kernel opens none of these through the daemon, so nothing kept their inodes.

**Fix.** The daemon keeps the last attributes of each inode until the kernel forgets it, and answers from them once the shard has
none. A regular file whose last name goes through this mount is reported as open until the kernel forgets it, which it does at
once unless a program holds it.

For any other unlink, the daemon has the kernel drop the unused names of files that have lain idle for 10 s (`FUSE_NOTIFY_PRUNE`). What it does not
forget then is held. The daemon reports those as open (`unopened.rs`). A file with pages is spared the drop, and its shard is asked every 10 s whether it has a name.

Linux before 6.18 has no such notification. There the daemon remounts with no change of options, which drops all unused names (`reconfigure_super`, `shrink_dcache_sb`).

A census at a quota needs the answer at once. The daemon used to drop names 100 times for that, which in the emulator under 6.1 seems to have outlasted the census: its test failed in one run of four. It now drops them six times, in 0.6 s.

**Given up** is such a kernel after `umount -l`, or under a read-only mount whose daemon lacks `CAP_SYS_ADMIN`. That daemon [refuses a writable mount](../self-test.md). There the *bytes* of such a file still go 45 s after another client or the preload library unlinks it, or sooner at a quota.
An `O_PATH` open and a bind mount make only the lookup that any other call makes, and `FORGET` comes only when the kernel needs memory. So a held file and a cached one look the same until names are dropped. Remounts and `drop_caches` take root.
`FUSE_NOTIFY_INVAL_ENTRY` and `FUSE_NOTIFY_DELETE` both end in `d_invalidate`, which detaches whatever is mounted on the name, so neither will do for a file that may be live. To keep every cached file would pin the space of each deleted checkpoint.

**Test.** `what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not`, also under Linux 6.1,
and `a_held_file_outlives_its_unlink_though_the_kernel_may_cache_or_the_daemon_cannot_remount`, whose last step is expected to fail before 6.18.
`a_file_that_has_just_been_held_by_its_path_outlives_its_unlink_at_a_quota`, also under 6.1, and `a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it`.

**Cost.** About 400 bytes of the daemon's memory for each inode in the kernel's cache, by the sizes of the types. The kernel keeps a closed file's name for
20 s at most, whatever `kernel_cache` says, and its pages for ten minutes. Before 6.18 each drop takes the pages of all closed files, as often as every 10 s, and writes back those that are dirty. While it has such pages or held files, a node sends each of their shards a request every 10 s.
