# A removed directory that was held open had the times of 1970

Rank 3. Breaks P24. Fixed.

**How it showed.** In a comparison with ext4. One mount opened a directory, and another removed it. `fstat` then gave a time of 0, `fgetxattr` gave `ENODATA`, and a `chmod` from before the removal was missed.

**Cause.** Shards kept nothing of a removed directory. The daemon answered from what it had last told the kernel, and an `opendir` fetches only the mode and owner.

**Fix.** From level 3 on a shard keeps a removed directory's last attributes for 45 s, in a table that no plan reads. A daemon fetches them when it is asked, and by itself in the [sweep for held files](unlinked-fifo.md): it has its kernel drop idle directories, and asks about all that are left, whatever holds them.
It keeps them until the kernel forgets the inode. Until release 0.6 it [applied its own node's changes](removed-directory-changes-on-one-node.md) to them.

Extended attributes beyond 4 KiB count against their quotas until the 45 s are over.

**Test.** `a_directory_that_another_mount_has_removed_keeps_its_times_and_attributes`, and the end of `what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not`, and `a_removed_directory_keeps_its_extended_attributes_and_a_write_waits_for_their_room`.

**Cost.** Two more rows for each removed stripe, for 45 s. Every 10 s, one request for each 1,024 idle directories of a shard that a kernel keeps: those that are held or have a cached name in them, and before Linux 6.18 all that it has cached.
The kernel keeps an idle directory's name for 20 s at most. At a quota, a change waits up to 45 s for the room of such attributes. Level 3 has one more table and one more query.
