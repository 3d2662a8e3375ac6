# After another client moved a directory, `..` led to its old parent

Rank 1. Breaks P2, P41. Given up.

**How it showed.** A process worked in `old/job`, and another mount moved that to `new/job`. `../result` then read and removed the
file of `old`. Two processes of the node held the directory's `flock`, a sound rename gave `EINVAL`, and `getcwd` told the old
place.

**Cause.** The kernel takes `..` from its own tree. The daemon showed it the moved directory as a second inode, so the first never
moved.

**Fix.** The kernel asks for a directory's mode before each step out of it, now on every mount. The daemon then checks the directory's
place, and if that has changed, a thread of its own looks the new one up, which has the kernel move the inode (`moved.rs`). If that cannot be
done the step gives `ESTALE`. A daemon that cannot read kernel stacks does so for every request that may be a step. An `open` or `chdir` of
the new name does the same, so a `flock` holds. Each user has a turn of their own at this, so nobody can hold up another's.

For `getcwd` the kernel makes no request. So the daemon *watches* its node's working directories and all above them (`watches.rs`), by a cache lock that
covers nothing. The shards recall those locks when they have moved or removed a directory, and answer the mover only then (`alerts.rs`). A watcher answers once its kernel has moved the inode.
So it does not matter who the mover is: the Rust library, a bulk removal, a mount of release 0.2, or one that dies just then. Every `chdir` gets its watch, however many there are. A daemon that cannot read kernel stacks watches for each check that may be one.

A watcher moves no directory that its own kernel is about to rename: it waits for the parent's lock first. Otherwise the kernel's move would come last, and go unnoticed.

**Given up** is `getcwd` on a node that does not answer within its lease of 1.1 s: it is paused, starved or cut off, or its own calls hold the kernel's locks. It tells the old place until the node has caught up.
[A change of leader](getcwd-old-path.md) and [a dead relay](getcwd-old-after-failover.md) had the same effect, and are cured.
`..` is right there too. The proof, from `fs/d_path.c`:

- `getcwd` calls `d_unlinked` and `prepend_path`. They read `d_parent`, `d_name` and the mounts, under RCU. No method of the file system's is called, not even `d_dname`, and no timeout is read. So it cannot be made to wait,
  and its answer changes only if somebody on that node changes the tree.
- A node that is cut off cannot tell whether its directory has been moved. If not, the old place is the one right answer. If so, that is wrong. Its only other answer is `ENOENT`, by dropping the name,
  which is wrong in both cases and detaches all that is mounted below (`d_invalidate`).
- So the rename would have to wait for that node for ever, which P7 forbids.

A working directory that the daemon cannot find in `/proc` is [a bug of its own](getcwd-hidden-from-proc.md). Below level 3 there are no watch locks, and a move shows in 0.5 s.

**Test.** `the_parent_of_a_directory_that_another_mount_has_moved_is_the_new_one`, `the_parent_of_a_moved_directory_is_the_new_one_whatever_the_mounts_options`,
`the_parent_of_a_moved_directory_is_the_new_one_though_the_daemon_cannot_read_stacks`, `a_directory_that_another_mount_has_moved_keeps_its_flock`,
`getcwd_tells_the_new_place_of_a_directory_that_another_mount_has_moved`, `getcwd_fails_in_a_directory_that_another_mount_has_removed`,
`getcwd_tells_no_old_place_of_a_directory_that_the_library_has_moved`, `getcwd_fails_in_a_directory_that_a_bulk_removal_on_its_own_node_has_removed`, `getcwd_tells_the_new_place_on_a_node_with_thousands_of_watches`,
`getcwd_tells_the_new_place_though_the_daemon_cannot_read_stacks`, `a_move_or_removal_of_a_directory_is_answered_once_its_watchers_have_seen_it`, `a_move_waits_for_its_watchers_through_a_handover`, `moves_of_a_watched_directory_end_and_apply_once_whatever_fails_meanwhile`,
`a_directory_that_is_moved_back_before_its_own_mounts_rename_returns_has_the_right_parent`, `an_alert_waits_for_a_watcher_or_its_lease_and_lets_it_watch_again_at_once`.
Expected to fail: `getcwd_tells_no_old_place_while_its_daemon_is_paused`.

**Cost.** `single_user` no longer makes paths quicker. On a mount that is not root's each step now costs as much as a `stat`, and a call that meets a move under the
kernel's locks waits 1 s. Each step looks the directory's own name up, nearly always in the cache, so a relative path needs that shard too. The first step after a move waits
for the kernel's locks, 10 s at most, and lists the new parent if the name has changed. If the new place is shut to both root and the caller,
relative paths [give `ESTALE`](moved-directory-estale.md).

From level 3, any client's rename or removal of a watched directory waits until the directory's home has logged it too, 2 s at most, and for its watchers: 1.1 s for a silent one, or for one that is renaming a watched directory itself.
Beyond 2,048 watches a `chdir` into a new directory waits 6 ms. If a daemon can read neither a thread's stack nor its call, each directory that the thread passes costs as much as a `chdir`. A `chdir` takes a request for each directory above it that is not yet watched, and needs their shards.
A node with a working directory in the mount renews its leases twice a second, though it is idle. The daemon reads `/proc/*/cwd` every 5 s. Level 3 has two more queries, and one more kind of vote.
