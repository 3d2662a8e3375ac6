# The self-test refused a sound machine

Rank 2. Fixed before any release had it.

**How it showed.** With a part of `/bin/sh` out of the page cache, 29 of 40 mounts failed with "this daemon cannot read the system calls of other users".

**Cause.** [The self-test](../self-test.md) starts a shell as another user, and waited to see its system call. A thread that waits for a page shows `-1` and no arguments there, which the daemon took for a refusal.

**Fix.** The test asks only whether the daemon may read that file. It no longer waits, so it does not depend on when the shell gets a processor.

**Test.** `a_daemon_passes_its_self_test_though_programs_must_be_read_from_the_disk`.

**Cost.** The fix only removes a wait. The two looks in `/proc` took 0.7 ms, and the whole step with its shell 9 ms, in one start of a release build under `strace`.
