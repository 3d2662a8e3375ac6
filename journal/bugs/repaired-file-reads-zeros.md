# A repaired file read as zeros

Rank 2. Breaks P40. Fixed. The bug was in no release.

**How it showed.** After `fsck --repair`, lost bytes read as zeros through a descriptor on a mount of release 0.3, and after a new open by `/proc/self/fd` or by a file handle.
The repair spared files that were kept for `shoal undelete`, so a damaged one failed every `fsck`, and `shoal local up` waited for it to expire.

**Cause.** The repair made holes of the lost bytes. Only a count in the inode, which new clients compared with that of their open, told such holes from real ones.

**Fix.** The extents go on naming the missing object, so every reader looks for it and gets `EIO`. The count is gone. The repair [writes off](../../docs/design/backup.md#written-off-objects) the objects of kept files as it does any others.

**Test.** `lost_bytes_give_an_error_by_every_way_to_a_repaired_file_on_new_and_old_mounts` and `a_repair_ends_the_alarm_for_immutable_kept_and_nameless_files_too`. The first fails if a write-off makes holes in the file.

**Cost.** `cp` stops at the first lost byte, so the rest takes `dd bs=4k conv=noerror,sync`. A read of lost bytes has the servers try to rebuild them, and for some seconds further reads of them wait and `shoal status` may show a problem.
In one trial on a busy machine, three reads of lost bytes failed after 0.01 to 0.14 s. Compaction cannot copy lost bytes, so 1,500 synced appends next to small lost extents stayed in about 980 objects. All of them read back.
