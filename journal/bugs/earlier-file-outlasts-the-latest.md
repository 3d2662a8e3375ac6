# An earlier file could pass for one that had given way

Rank 2. Breaks P114. Fixed from level 5 on, and in no release. Found by a reviewer of [the fix for migrations](migration-drops-all-kept-files.md) (a model), by reading.

**Cause.** That fix drops only files that lie on full servers. An earlier file of the same name, in another pool or small enough to lie with its inode, stayed. `shoal undelete` brought that one back, and exited 0.

**Fix.** The deletion of a file that gives way stays for its time. Where it hides an earlier file, the command names it and fails.

**Test.** `an_earlier_file_does_not_pass_for_one_that_has_given_way`.

**Cost.** Two rows stay for each such file, and the earlier file cannot be had. Release 0.4 dropped that one too.

**Left.** Until the switch to level 5, the earlier file comes back. The only cure at level 4 is to drop the files of all pools, as release 0.4 did, which is worse.
