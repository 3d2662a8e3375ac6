# A daemon in a container fenced no program outside it

Rank 1. Breaks P13, P45, P46. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** An independent tester of the clients (a model) ran a daemon in its own PID namespace, and SQLite outside it. After the mount's eviction, SQLite overwrote 300 rows that another node had committed.

**Cause.** The kernel calls every thread outside the daemon's namespace 0. The fence found no process of that id, and let it pass.

**Fix.** All such callers count as one process. They are fenced while a lost lock is open that one of them has opened or taken.

**Left.** After a restart, the next daemon does not fence them. It can see no descriptor of theirs, and a dead mount reports no `close`, so nothing would tell it that the holder has let go.
The only sign is the end of the whole dead mount, which any shell's working directory puts off without limit. To fence until then would shut the node's programs out of the file system, so that was not built.

**Test.** `a_holder_outside_the_daemons_container_is_fenced_until_it_lets_go` failed without the fix. `a_holder_outside_the_next_daemons_container_is_fenced` is an expected failure.

**Cost.** After an eviction, every program outside the container gets `EIO` for changes and locks, until each of them that lost a lock has unlocked or closed the file. A daemon in the host's PID namespace has neither this cost nor what is left.
