# A daemon that was told to stop unmounted its successor

Rank 2. Breaks P13, P59. Fixed.

**How it showed.** A busy mount was taken away by `umount -l`, and a new one made in its place. `SIGTERM` to the old daemon then unmounted the new one, so that programs would write to the directory beneath.

**Cause.** It unmounted whatever was at its path.

**Fix.** It does so only if that has its own device.

**Test.** `a_daemon_that_is_told_to_stop_leaves_the_mount_that_has_taken_its_place`.

**Cost.** None.
