# What was held without an open turned stale after its unlink

Rank 2. Breaks P23. Partly fixed.

**How it showed.** 45 s after the unlink, an open FIFO, an `O_PATH` descriptor and a bind-mounted file gave `ESTALE`.

**Cause.** The kernel opens none of these through the daemon, so nothing kept their inodes.

**Fix.** The daemon keeps the last attributes of each inode until the kernel forgets it, and answers from them once the shard has
none. A regular file whose last name goes through this mount is reported as open until the kernel forgets it, which it does at
once unless a program holds it. Left: the *bytes* of a file that is held only by `O_PATH` or a bind mount go 45 s after another
client or the preload library unlinks it, and also if this node has known it under two names. FUSE does not tell a held inode from
a cached one, and to keep all would pin deleted checkpoints.

**Test.** `what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not`, whose last step is expected to
fail.

**Cost.** About 400 bytes of the daemon's memory for each inode in the kernel's cache, by the sizes of the types.
