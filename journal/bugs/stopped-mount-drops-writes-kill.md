# `syncfs` succeeded and saved nothing

Rank 3. Broke P5, P13. Fixed.

**How it showed.** A program wrote a file, kept it open and called `syncfs`. The daemon was killed, and the file was empty.

**Cause.** `fuse_sync_fs` sends a request only if the connection has `sync_fs` set. Up to Linux 7.3 that is never so for the type `fuse`.

**Fix.** The mount's type is `fuseblk`, on a loop device. From 6.18 on the kernel passes the calls on to that. An older one writes a dirty page of the device, whose file the daemon serves.
The daemon then has the pages of mappings written back, and commits every file. [sync.md](../sync.md) has the design, and what failed.

**Test.** `syncfs_saves_the_open_files`, `syncfs_saves_what_was_stored_into_a_mapping`, `each_of_many_calls_of_syncfs_at_once_saves_what_was_written_before_it`, `syncfs_fails_if_it_cannot_save_a_file` and
`umount_waits_for_no_paused_daemon_and_no_end_of_a_daemon_leaks_its_device`. `sync_saves_the_open_files` runs only in the emulator, as it would disturb every other test.

**Cost.** A loop device for each mount. A `sync` waits for every Shoal mount of its node.
