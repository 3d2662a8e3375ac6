# `getcwd` missed the move of a directory's new parent

Rank 3. Breaks P2. Fixed.

**How it showed.** A program worked in `x`. Another mount moved `x` below `p`, and at once renamed `p`. In 6 of 40 tries `getcwd` then told the old name for up to a second, with no fault.

**Cause.** A watcher must watch the new parents before it answers the recall of the first move. But a shard granted nothing to a session that owed it an answer. So a parent on the same shard was only polled.

**Fix.** The shard notes such a session's `Watch` locks, and recalls them, but still renews no lease and sends no grant. The watcher no longer waits for the grant before it looks.

**Test.** `a_watch_that_is_asked_for_in_debt_is_recalled_and_renews_nothing`. It fails with the change to `CacheLocks::grant` taken out.

**Cost.** None.
