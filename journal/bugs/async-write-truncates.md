# A failed asynchronous write undid another node's truncation

Rank 1. Breaks P13, P27. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** It was what [an earlier fix](failed-asynchronous-write-truncates.md) had left, by the account of its developer (a model). Another mount emptied a file of 50 bytes.
A program outside the daemon's namespace of process ids then wrote from a bad address through io_uring, and the file had 50 zeros again. By reading, the file could also be cut, if the kernel's size changed while its truncation was on its way.

**Cause.** The kernel's truncation after a failed write is the same request as an `ftruncate`, and such a thread shows no stack. The daemon went by the size alone.

**Fix.** The requests before the two differ. `do_truncate` first asks for the length of `security.capability`, through `dentry_needs_remove_privs`. `fuse_do_truncate` does not, and neither does a direct write.
So the daemon counts those questions for each inode, less the truncations, `chown`s and allocations that have followed them. A truncation with no open question is the kernel's, and changes nothing, whatever its size.

After a `fallocate` the kernel may skip the question (`S_NOSEC`). In such a file, a truncation without one is refused only if it names the kernel's size and the file has another. The kernel then gets the true size, so a program's retry passes.

**What is given up.** A program can ask that very question by `getxattr`. Its failed write then gives the daemon the two requests of an `ftruncate`, so no daemon can refuse the one and serve the other.
To refuse both would refuse a rank that sizes a file as before, after another rank has emptied it. So in that case a shorter file still grows. A longer one is still guarded by the kernel's size.
After such a `getxattr`, or a `fallocate`, that guard keeps its race with a change of the kernel's size, which no run has shown.

**Test.** `a_write_from_a_bad_address_outside_the_daemons_container_undoes_no_truncation`. The expected failure is `a_write_from_a_bad_address_undoes_no_truncation_after_a_look_at_the_files_capabilities`. No test stages the race.

**Cost.** No request. Outside the namespace, an `ftruncate` can give one `EAGAIN`: after a `fallocate` as above, or, by reading, if a write from a bad address overtakes it.
