# A mount's daemon panicked as it stopped

Rank 4. Breaks P75. Fixed.

**How it showed.** A tester (a model) saw a thread panic in tokio's timer after `SIGINT`. 30 stops under load did not show it again. With the daemon held at its exit, one of about 25 kinds of call did: `fstatvfs` of an open file, 6 s later.

**Cause.** The daemon shut its runtimes down while its threads still took requests from the kernel.

**Fix.** The runtimes run until the process ends.

**Test.** `a_call_that_comes_as_the_daemon_exits_panics_no_thread`.

**Cost.** None.
