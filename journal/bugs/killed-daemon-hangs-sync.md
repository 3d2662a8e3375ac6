# A daemon that was killed in its own remount hung every `sync`

Rank 2. Fixed before any release had it.

**How it showed.** On Linux 6.12 the object servers were paused, and a daemon was killed together with its watchdogs, as the end of its cgroup would do. It never exited.
`shoal local start` hung, and so did the node's `sync`.

**Cause.** Before 6.18 the daemon remounts to have names dropped, and that waits for [its own answer](../sync.md) to a write of the loop device. No signal ends the wait, so the thread keeps `/dev/fuse` open.
The file behind the device is on a private mount, which no `umount -f` reaches.

**Fix.** The daemon marks that mount as it marks its twins' mount. The next daemon of the same config aborts it, and so does `shoal local`. Until then a `sync` still waits.

**Test.** `a_daemon_that_is_killed_with_its_watchdogs_in_its_own_sync_can_be_started_again`, in the emulator.

**Cost.** One descriptor, and one more mark at the start, before Linux 6.18 only. The same mark on the twins' mount took nine system calls and 1.8 ms, in one start under `strace` on Linux 7.3.
