# A removal that waited for its turn detached the mounts below its directory

Rank 2 (model-labelled). Fixed in 0.6. Found by a tester (a model) in [the turns of moves](../move-turns.md), which no release had.

**How it showed.** An `rmdir` of a full directory waited behind another node's move, and rightly gave `ENOTEMPTY`. A mount below that directory was then gone, in 2 of 2 runs. With no other move it stayed.
Later writes to that path would have gone into the directory that the mount had covered.

**Cause.** The call's second try was shown an alias for every directory of that name, also for one higher up in its path. The kernel detaches all mounts below a name that gets another inode.
Release 0.5 did that only after a race, and the turns did it after every wait.

**Fix.** Only an empty directory gets an alias, as no other can be displaced. If a full one is moved away between its lookup and the change, the call gives `ENOTEMPTY`, which was true at the lookup.
A rename's source gets no alias either.

The first fix missed the target's parent, which can be empty and have the target's name, as in `mv in/job out/job` when `out/job` exists. A program that worked there got `ENOENT` from `getcwd`, for under 3 s in one run. That parent now gets no alias.
By reading, an empty directory of that name still gets one if the path enters it and leaves it by `..`.

**Cost.** A second try takes one `stat` for each directory of that name.

**Test.** `a_removal_that_waits_for_its_turn_detaches_no_mount_below_its_directory_or_its_path` and `a_rename_that_waits_for_its_turn_detaches_no_empty_parent_of_its_targets_name`.
