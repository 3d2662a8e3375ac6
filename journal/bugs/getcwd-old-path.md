# `getcwd` gave the old path after a change of leader

Rank 2. Broke P2, P86. Fixed for a mover that is a mount. A watcher that is itself silent is [given up](moved-directory-parent.md).

**How it showed.** A test of [moves out of a busy parent](busy-parent-makes-a-move-stale.md) failed 5 of 8 runs, and was restaged without the change of leader that it had caused. A reader of the tests' history (a model) pointed out that no test was left for that case.

**Cause.** A `rename` waits until each node that works in the directory has followed the move. Those watches are not in the log, so a new leader of the directory's shard answered the repeated `rename` without them.
A watcher that was busy following also did not come to the new leader until it had finished.

**Fix.** A mount follows each move or removal of a directory with an alert, as it does a `chown`. An alert is a query, so it is repeated to every new leader, which recalls the watches again. A watcher keeps its watch alive while it follows a move.

| not built | why |
|---|---|
| The new leader recalls all its watches before it answers a repeat | The stored reply does not name the directory. So every repeated rename of a file would wait for the slowest watcher. |
| An alert only after a slow `rename` | A rule about time, where a request does it exactly. |
| Watches in the log | An entry for each `chdir`. |

A program that moves a directory through the Rust library gets the same only if it calls `Client::await_watchers`. The alert is cut short while the mover's own kernel refuses to follow another move, as that may need this call's locks.

**Test.** `getcwd_is_right_when_a_rename_returns_though_the_directorys_shard_has_changed_its_leader` was the expected failure, and is now a plain test. It needs the leader's death to fall within a queue.
The simulator's `a_move_waits_for_a_slow_watcher_across_a_change_of_leader` needs no such luck. It failed without the alert, and also without the watcher's part.

**Cost.** One more request for each `rmdir`, and for each `rename` of a directory. Each watcher looks twice. No format changes.
