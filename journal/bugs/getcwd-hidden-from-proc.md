# `getcwd` missed a move if `/proc` hid the working directory

Rank 3. Broke P2. Fixed.

**How it showed.** By reading, and then in its test. A thread unshares its working directory, enters `old`, and is idle for 15 s. Another mount renames that. `getcwd` told the old name, until the thread's next relative path. `..` is right.

**Cause.** No request tells that a process has left a directory. So a [watch](moved-directory-parent.md) ends 12.5 s after the daemon last found it in `/proc/*/cwd`. That shows neither such a thread, nor a process that is outside the daemon's namespace or that it may not inspect.

**Fix.** While it has any watch, the daemon looks at each thread. A daemon that may not inspect other users' processes [refuses a writable mount](../self-test.md).

A directory that a process outside the daemon's namespace has passed stays watched until the kernel forgets it. We once thought that this has no bound, as any cached name keeps its directory. But a remount drops
all unused names, and the daemon now always may remount. It does so every 5 s while it has over 64 such watches.

**Test.** `getcwd_tells_no_old_place_to_an_idle_thread_with_a_working_directory_of_its_own`, `getcwd_tells_no_old_place_to_an_idle_program_outside_the_daemons_container` and `a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it`.

**Cost.** A daemon with a watch makes one `statx` every 5 s for each thread of its node, where it made one for each process. Each remount also drops the pages of closed files, and commits the open ones.
