# A paused client stalled another user's checkpoint near its quota

Rank 2. Breaks P16 and P48. Fixed from level 4.

**How it showed.** A user with a quota of 150 files deleted a checkpoint of 100 and wrote the next, while a node that had never seen those files was paused. A create took 30 s.

**Cause.** Deleted files count until a census has shown that nobody has them open. The census awaited every client that the shard had served since the oldest of those files was made, until that client's eviction.

**Fix.** It has two parts.

- A leader keeps for each client the range of inode numbers that it has shown it, and asks only those whose range has one of the files. A listing with attributes, a removal, or service by an earlier leader widens the range to all files so far.
- After 1.5 s the shard logs a `Record::Recount`, by which the files stop counting. They are kept for their usual grace. The silent client is asked again four times a second, and later censuses do not wait for it.
  A file that it then reports counts again. If that takes an account over its limit, the quota master recalls what the other shards have left, so the account stays over by no more than those files.

The range alone would not do: it is lost in a failover, and a paused client that has really read the files would still hold their room for 30 s.

**Tests.** In the shard's stories: `a_silent_session_holds_up_only_the_room_of_files_that_it_may_have_open_and_only_until_the_deadline`, `a_silent_session_that_has_only_seen_later_files_holds_up_nothing` and
`a_file_that_was_refunded_while_its_holder_was_silent_is_kept_and_counts_again_when_reported`. Two stories that asserted the long wait now run at level 3, where it remains.

**Cost.** Sixteen bytes more for each client in each leader's memory, and one log record for each 1,024 files that are refunded. An account can be over its limit by the deleted files that a silent client had open.

**Independent check.** A mount held five of 30 deleted files and was paused: one of release 0.3, a new one, and a new one across a metadata server's restart. The slowest create took 1.8 s. Each time the five files stayed readable, counted again, and were freed at their close.
The stories fail without the deadline, the range, the second count or the master's recall. The range had brought in [a bug](census-misses-a-new-session.md).
