# `getcwd` misses a move if `/proc` hides the working directory

Rank 3. Breaks P2. Open.

**How it showed.** By reading, and then in its test. A thread unshares its working directory, enters `old`, and is idle for 15 s. Another mount renames that. `getcwd` tells the old name, until the thread's next relative path. `..` is right.

**Cause.** No request tells that a process has left a directory. So a [watch](moved-directory-parent.md) ends 12.5 s after the daemon last found it in `/proc/*/cwd`. That shows neither such a thread, nor a process outside the daemon's namespace.

**Fix.** None has been tried. A watch could last until the kernel forgets the directory. But any cached name in it prevents that, and a daemon that sees no process watches every directory that is passed. So watches would have no bound.

**Test.** Expected to fail: `getcwd_tells_no_old_place_to_an_idle_thread_with_a_working_directory_of_its_own`.

**Cost.** None.
