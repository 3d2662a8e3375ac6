# A removed directory that was held open had the times of 1970

Rank 3. Breaks P24. Partly fixed.

**How it showed.** In a comparison with ext4. One mount opened a directory, and another removed it. `fstat` then gave a time of 0, `fgetxattr` gave `ENODATA`, and a `chmod` from before the removal was missed.

**Cause.** Shards kept nothing of a removed directory. The daemon answered from what it had last told the kernel, and an `opendir` fetches only the mode and owner.

**Fix.** From level 3 on a shard keeps a removed directory's last attributes for 45 s, in a table that no plan reads. A daemon fetches them when it is asked, or by itself for a directory that is open or a working directory.
It keeps them until the kernel forgets the inode, and applies its own node's changes to them.

Left: a directory that is held only by `O_PATH` or a bind mount, if nobody asks about it in those 45 s. The daemon cannot tell it from one that is cached, and a drop of unused names does not help, as any cached name in it holds it too.
It could ask every 10 s about each directory that its kernel has cached. That has not been tried.
Extended attributes of over 4 KiB in all, which is more than ext4 takes, are not kept, since no quota would count them.

**Test.** `a_directory_that_another_mount_has_removed_keeps_its_times_and_attributes`, and the end of `what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not`, whose step for `O_PATH` is expected to fail.

**Cost.** Two more rows for each removed stripe, for 45 s. One request every 10 s for each directory that stays open. Level 3 has one more table and one more query.
