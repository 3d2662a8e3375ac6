# `getcwd` gave the old path on a node whose relay had died

Rank 2. Broke P2, P86. Fixed.

**How it showed.** An independent checker of [short leases](../failover-in-a-second.md#an-independent-check) (a model) paused one metadata server after another. `getcwd` was old after 1 of 60 moves, and after 9 of 72 with more pauses.

**Cause.** A watcher renews its lease through its relay. If that dies in silence, the lease lapses before the watcher has found another, above all once it has stopped hedging. The shard then moved the directory and waited for nobody. The simulator shows that; the checker's own runs were not traced.

**Fix.** The [alert that follows a move](getcwd-old-path.md) gives lost watchers time. A shard notes when a lease with watches last lapsed, and a new leader counts its predecessor's leases as such. An alert waits until 0.7 s after that, and recalls again.
By then the server knows whether it misses a relay, by the rule that [protects writers](reader-passes-a-live-writer.md). If so, the alert waits until 3 s after the lapse.

To wait for a silent watcher until its eviction was not built. Any shell on a paused node would then hold up a `rename` for 30 s, against P48.

**Test.** The simulator's `a_move_waits_for_a_watcher_whose_relay_has_died_in_silence`.

| build | outcome |
|---|---|
| No alert | The first seed failed. |
| An alert that does not wait for lost watchers | 4 of 20 seeds failed, one of them among the test's six. |
| The fix | None of 20 failed. |

The story `a_move_just_after_a_failover_waits_for_the_last_leaders_watchers_to_come_back` had asserted that an alert passes over a watcher that comes back. It now asserts that the alert waits.

**Cost.** On a mount, an `rmdir` or a directory's `rename` can take until about 4 s after a metadata server's death, where it was 2 s. It keeps its parent locked on that node meanwhile. A silent watcher holds it up for 1.8 s, where it was 1.1 s. A `chown` waits likewise, for 2 s at most.
