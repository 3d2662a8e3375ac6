# A new mount did not fence two kinds of holders of a lost lock

Rank 2. Breaks P45, P46. Fixed; wholly in 0.6.

**Since 0.6,** with [the fence by user](../fence-by-user.md): the new mount fences the users who have locks on the replaced one, whether its daemon lives or not. The expected failure is a plain test. The rest of this page tells of release 0.5.

**How it showed.** An independent tester of the clients (a model) mounted again before killing a hung daemon. In another trial only a mapping kept a `flock` when the daemon died. Each former holder overwrote its successor's saved bytes, in 2 of 2 runs.

**Cause.** A daemon read the others' records once, at its start, and passed over those that still ran. It looked for holders only among descriptors.

**Fix.** It remembers the earlier daemons of its config that still run, and looks at their `flock` before each change. Mappings count like descriptors.

**Left.** An old daemon that is evicted, but not killed, fences its holders only on its own mount. So kill it. `a_holder_is_fenced_whose_replaced_daemon_is_evicted_and_not_killed` is an expected failure.
A hung daemon cannot tell the new one of its eviction, and the new one would learn of it from a map only after the lock's next holder. A cure would have each change name the old session to its shard, and was not built.

**Test.** `a_holder_is_fenced_whose_daemon_dies_only_after_the_next_mount` and `a_holder_is_fenced_whose_mapping_kept_a_flock_that_went_with_its_daemon` failed without the fix.

**Cost.** One system call for each change and each such daemon. While a lost lock is in use, each change also reads its caller's mappings, and gives `EIO` if that takes 10 s.
