# Calls waited 3 s after a large append from outside the daemon's container

Rank 3. Breaks P95. Fixed in 0.6. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** After an append of 512 KiB, `fchmod`, `fchown`, `futimens`, `fsetxattr` and `ftruncate` each took 3.1 s. By reading, an append that paused for 3 s in mid-call could be torn, where 10 s are promised.

**Cause.** [A barrier finds the end of such an append](contained-daemon-tears-appends.md), but these calls wait for that end with the inode locked, which keeps the barrier out. A timer of 3 s then ended the append.

**Fix.** A change of attributes, extended attributes or flags shows that its caller has the inode's lock, and so ends the append, as a write or an `fsync` does. The timer is now that of all long writes, 10 s.

That alone made `fsetxattr` wait 10 s. It first checks permissions, with the inode locked, and an outsider's check looks like a `stat`, which commits the file to settle its times. It shows no end, since a true `stat` can come in mid-call. So it now waits 1 s for the append, and then answers without the commit.

**Tests.** `no_change_waits_for_a_large_append_from_outside_the_daemons_container_that_has_ended` fails without either part. `an_outsiders_append_may_pause_for_ten_seconds_after_each_request` fails with 3 s.

**Cost.** `fsetxattr` and `fremovexattr` still wait that second. If a barrier takes longer on a busy node, an outsider's `stat` shows times that the commit will move.
If the daemon finds no way to the inode for its barrier, the next call waits 10 s in place of 3.
