# After its daemon restarted, a job that had lost its lock wrote by path

Rank 2. Breaks P11, P45. Fixed.

**How it showed.** The job wrote back a stale counter with no error, over its successor's update.

**Cause.** The fence was only in the daemon's memory.

**Fix.** Each daemon keeps an empty file under `/run/shoal` for each handle that has a lock. The next daemon of that config fences every
process that has a descriptor of such a file on the dead mount's device, until it closes that. Processes that only have other descriptors
there go on.

**Test.** `a_script_whose_flock_went_with_its_daemon_changes_nothing_until_it_lets_go`.

**Cost.** A file is made in memory at a handle's first lock, and removed at its last unlock. While anybody has such a descriptor, each
change on the mount looks through its caller's descriptors. A process that had the locked file open without a lock is fenced too. A daemon
that is not root's needs `XDG_RUNTIME_DIR`, and the release before leaves no records.
