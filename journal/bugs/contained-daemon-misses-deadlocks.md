# A deadlock of locks goes unnoticed if a member is outside the daemon's container

Rank 3. Breaks P107. Fixed in 0.6. Found by an independent tester of the clients (a model).

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** A daemon had its own namespace of process ids. A program outside it and one on another node each held a byte by `lockf`, and waited for the other's. Both still waited after 30 s. With the daemon on the host, one got `EDEADLK`.

**Cause.** Only a process's wait is [reported to the detector](deadlocks-go-unnoticed.md), since any thread that shares an open file may end that file's lock. The kernel gives an outsider's lock the process id zero, which here stands for an open file.

**Tried in vain.** To report every `fcntl` wait whose caller has no id. The deadlock was then found. But two outsiders' open files that waited for each other until other threads let go got `EDEADLK` too, which P107 and Linux rule out. A wait that a signal ends is better than that wrong answer.

**Why no more.** `fuse_lk_fill` makes the same request of `F_SETLKW` and `F_OFD_SETLKW`, and scrambles the owner. The daemon tells them apart by the caller's system call in `/proc`, where an outsider does not show.
An owner that has also come with a `read`, `write` or `close` is a process. That would cure some programs, though not the tester's, and was not built.

**Way round.** Give the daemon's container the host's process ids.

**Test.** `outside_the_daemons_container_a_process_is_told_of_a_deadlock_and_an_open_file_is_not` is an expected failure.
`open_files_that_wait_for_each_other_are_in_no_deadlock` made no cycle: each side held and waited through different open files, so it passed with the attempt. It now makes one, and fails with the attempt.
