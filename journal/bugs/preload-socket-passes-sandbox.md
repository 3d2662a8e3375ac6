# The preload library's socket leads past a sandbox

Rank 1. Breaks P53, P58. Fixed.

**How it showed.** [A check of local users](../local-users.md) (a model) found it by reading. In the tests, a preloaded program makes files that a Landlock rule forbids. Modes and mounts still hold.

**Cause.** The daemon makes the change for the program, and cannot see Landlock, seccomp or a security module.

**Fix.** [Release 0.6 leaves every create to the kernel](../socket-makes-nothing.md), and removes over the socket only for `CAP_SYS_ADMIN`. `a_preloaded_program_makes_no_file_that_landlock_forbids` is now a plain test, beside `the_socket_removes_only_for_an_administrator`. The rest of this page tells of release 0.5.

The daemon declines a thread that has `no_new_privs`, or more seccomp filters than the daemon, and the library leaves its calls to the kernel. That covers every sandbox that is made without `CAP_SYS_ADMIN`.
Both facts are in the status file that the daemon already reads for each request, so a connection from before the sandbox ends too.

**Left.** A Landlock rule that was set with `CAP_SYS_ADMIN` and without `no_new_privs` shows nowhere in `/proc`. A security module that allows the socket is not asked about the files. Hide `/run/shoal` from those.

**Not taken.** A create as part of the handshake would make the kernel ask Landlock, but needs the right to write to the connection's directory, which is often the root. An end of preloaded creates would break P129, and would leave the removals.

**Test.** `a_sandbox_that_needs_no_privilege_holds_for_a_preloaded_program` failed without the fix. `a_preloaded_program_makes_no_file_that_landlock_forbids` is an expected failure for what is left.

**Cost.** Ranks in a container with `no_new_privs` or a seccomp filter run at the speed of a plain mount, and so does `shoal rm`. `shoal purge` failed there, and works since release 0.6: see `the_tools_work_under_no_new_privs`.
