# The preload library's socket leads past a sandbox

Rank 1. Breaks P53, P58. Open.

**How it showed.** [A check of local users](../local-users.md) (a model) found it by reading. In the test, a preloaded program makes files that a Landlock rule forbids. Modes and mounts still hold.

**Cause.** The daemon makes the change for the program, and cannot see Landlock, seccomp or a security module.

**Fix.** None was tried yet. To refuse callers with `no_new_privs` would cover a user's Landlock and seccomp, but also ranks in containers and a purge under a hardened unit, and not root's Landlock or AppArmor. Until then, hide `/run/shoal` from a sandbox.

**Test.** `a_preloaded_program_makes_no_file_that_landlock_forbids`, an expected failure.

**Cost.** None.
