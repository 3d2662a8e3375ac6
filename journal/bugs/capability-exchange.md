# Another session's capability could be exchanged for a valid one

Rank 1. Breaks P54. Fixed.

**How it showed.** The author of [the fix that added `Query::Reopen`](eviction-checks-modes-again.md) (a model) named it as a cost. In the test, a session shows a foreign capability under `squash_root`, and opens a file of root with mode 0.

**Cause.** A shard answered `Reopen` with root's rights, and cannot tell whether the old session was the asker's.

**Fix.** The exchange gives nothing that the client key does not. That key may name any user, and an owner may change a mode, so only root's files under `squash_root` are closed to it. For those the shard checks the mode again.
No honest handle is hurt, as nobody can change such a file's mode or owner.

**Not taken.** A proof by the old session's secret needs a new query. Mounts of 0.4 send the old one at level 5 too, so it could not be refused.

**Test.** `another_sessions_capability_opens_no_file_that_is_closed_to_the_client_key` failed without the fix.

**Cost.** A descriptor of root's private file, from before `squash_root` was turned on, gives `EIO` after an eviction.
