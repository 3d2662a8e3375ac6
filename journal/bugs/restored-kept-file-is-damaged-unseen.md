# A restored kept file was damaged unseen

Rank 2. Breaks P6 and P153. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. A file was kept at the backup, and later undeleted and overwritten. After the restore `fsck` named nothing, the cluster stayed unhealthy, and an undelete brought back a file that gave `EIO`.

**Cause.** `fsck` hid every inode without links from before the restore, also the kept ones, which can come back.

**Fix.** `fsck` lists a damaged kept file by its inode, and the repair writes its objects off. An undelete is refused while all of a file's bytes are written off.
A file with bytes left does come back, and its lost bytes give `EIO`, since a refusal would let the rest expire.

**Test.** `a_kept_file_whose_objects_a_restore_lacks_is_listed`, and `a_repair_ends_the_alarm_for_immutable_kept_and_nameless_files_too`.

**Cost.** A file that was deleted just before the backup is listed only once its grace period has passed after the restore.
