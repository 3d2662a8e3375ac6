# `getcwd` misses a move if `/proc` hides the working directory

Rank 3. Breaks P2. Partly fixed.

**How it showed.** By reading, and then in its test. A thread unshares its working directory, enters `old`, and is idle for 15 s. Another mount renames that. `getcwd` told the old name, until the thread's next relative path. `..` is right.

**Cause.** No request tells that a process has left a directory. So a [watch](moved-directory-parent.md) ends 12.5 s after the daemon last found it in `/proc/*/cwd`. That shows neither such a thread, nor a process that is outside the daemon's namespace or that it may not inspect.

**Fix.** While it has any watch, the daemon looks at each thread. Those processes are still missed. Their watches could last until the kernel forgets the directory, which was not built: any cached name in it prevents that, even an absent one, and a daemon that sees no process watches every directory that is passed. So watches would have no bound.

**Test.** `getcwd_tells_no_old_place_to_an_idle_thread_with_a_working_directory_of_its_own`. Expected to fail: `getcwd_tells_no_old_place_to_an_idle_program_that_is_hidden_from_the_daemon`.

**Cost.** A daemon with a watch makes one `statx` every 5 s for each thread of its node, where it made one for each process.
