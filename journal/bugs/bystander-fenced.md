# A process that only had a locked file open is fenced

Rank 4. Breaks P44. Fixed in 0.6.

**Since 0.6,** with [the fence by user](../fence-by-user.md): what a process has open no longer matters. The lock's own user is fenced by design, and another is spared, as `a_script_whose_flock_went_with_its_daemon_changes_nothing_until_it_lets_go` shows. The rest of this page tells of release 0.5.

**How it showed.** The authors of [two](restarted-mount-forgets-locks.md) [fences](orphan-outlives-its-lock.md) (models) named it as a cost. In the test, such a process gets `EIO` after a restart of the daemon. It did so after an eviction too, if the thread that had opened the file was gone. It ends when the process closes the file.

**Cause.** `/proc` shows the inode behind a descriptor, but neither its FUSE handle nor a lock that a daemon has granted.

**Fix.** After an eviction, the daemon now [asks each descriptor for its handle](orphan-slips-through-the-count.md). A dead mount cannot be asked. The records could name each handle's opener, but an heir of the lock is then hard to tell from a bystander, and to miss one loses data.

**Test.** `a_daemons_restart_fences_nobody_who_only_had_a_locked_file_open`, an expected failure. `a_job_is_spared_whose_sound_descriptor_has_outlived_its_opener` failed without the fix.
