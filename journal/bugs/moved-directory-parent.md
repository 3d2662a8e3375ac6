# After another client moved a directory, `..` led to its old parent

Rank 1. Breaks P2, P41. Partly fixed.

**How it showed.** A process worked in `old/job`, and another mount moved that to `new/job`. `../result` then read and removed the
file of `old`. Two processes of the node held the directory's `flock`, a sound rename gave `EINVAL`, and `getcwd` told the old
place.

**Cause.** The kernel takes `..` from its own tree. The daemon showed it the moved directory as a second inode, so the first never
moved.

**Fix.** The kernel asks for a directory's mode before each step out of it. The daemon then checks the directory's place, and if
that has changed, a thread of its own looks the new one up, which has the kernel move the inode (`moved.rs`). If that cannot be
done the step gives `ESTALE`. An `open` or `chdir` of the new name does the same, so a `flock` holds. Within one parent a
directory always keeps its inode. Two things are left, as the kernel makes no request for them. `getcwd` tells the old place until
a path leads through the moved directory, and until then a rename below a subdirectory of it can give `EINVAL`. And on a mount
whose kernel checks no permissions, or whose daemon cannot read kernel stacks, `..` is as before. A callback cannot cure either: a
node that has been idle for a second holds no lease and is not told of the move, and `FUSE_NOTIFY_INVAL_ENTRY` waits for the
parent's lock, which a call that waits for this very recall may hold.

**Test.** `the_parent_of_a_directory_that_another_mount_has_moved_is_the_new_one`,
`a_directory_that_another_mount_has_moved_keeps_its_flock`. Expected to fail:
`getcwd_tells_no_old_place_before_a_moved_directory_is_used`,
`the_parent_of_a_moved_directory_is_the_new_one_on_a_mount_whose_kernel_checks_nothing`.

**Cost.** Each step of a path looks the directory's own name up, nearly always in the cache. So a relative path needs the shard of
its first directory's name too. The first step after a move waits for the kernel's locks, 10 s at most, and lists the new parent
if the name has changed. A directory whose new place is out of reach (outside the mounted part of the tree, under another mount,
after `umount -l`, or shut to both root and the caller) refuses relative paths with `ESTALE`.
