# `getcwd` gives the old path after a change of leader

Rank 2. Breaks P2. Open.

**How it showed.** A test of [moves out of a busy parent](busy-parent-makes-a-move-stale.md) failed 5 of 8 runs, and was restaged without the change of leader that it had caused. A reader of the tests' history (a model) pointed out that no test was left for that case.

**Cause.** A `rename` waits until each node that works in the directory has followed the move. Those watches are not in the log, so a new leader of the directory's shard answers the repeated `rename` without them.

**Fix.** None was tried yet. A watcher would have to tell the new leader what it still owes, before the old leases have run out.

**Test.** `getcwd_is_right_when_a_rename_returns_though_the_directorys_shard_has_changed_its_leader`, an expected failure.
