# A mount that stopped dropped what it had not committed

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** A clean `umount` lost what a program had stored through a mapping after its `close`. `SIGTERM` dropped the writes of open
files, and the daemon exited with 0.

**Cause.** The daemon ended its session as soon as the kernel let go, or the signal came.

**Fix.** It has the kernel write mapped pages back, refuses further writes, and commits every file. It exits with an error that names the
inodes which it could not save, and those which lost writes earlier with no `close` to tell. `SIGHUP` is now taken as `SIGTERM` is, unless it was ignored. After `umount -f` the kernel gives no page back, and the daemon names the
files that were mapped.

A file's [twin](../twins.md) outlasts an `umount -f`, so the daemon now saves the stores after that too, and has no failure to tell of.

**Test.** `a_mount_that_is_aborted_under_a_mapping_saves_its_stores`,
`what_was_stored_after_the_last_close_outlasts_an_umount`, `a_mount_that_is_told_to_stop_saves_its_open_files_and_their_mappings`,
`a_mount_that_cannot_save_a_file_as_it_stops_fails_and_names_it`.

**Cost.** With unflushed writes and no servers, a stop takes up to 75 s. `umount` itself does not wait for the daemon: the kernel does that
only for `fuseblk`.
