# At a quota's limit, a file that was held and not open went early

Rank 3. Breaks P23. Fixed.

**How it showed.** One mount holds a file by `O_PATH`, another unlinks it, and a write needs its room. The write succeeded, and the held file could no longer be opened.

**Cause.** A mount found such a file only by [its sweep](unlinked-fifo.md), up to 21 s after its last use by name. A [census](quota-dodged-by-unlinking.md) that came before that reaped it. It did not even ask a mount that had only looked the file up.
Release 0.2 lost it too, after 45 s and under no quota.

**Fix.** A session counts as a reader from the first regular file that it is shown, but for an object server's audit, which says so (`Intent::Audit`, at level 3). Before a mount answers a census, it asks the shard which of its kernel's files have no name, and has the kernel drop those. What the kernel keeps is reported.
So it does [below level 3](hold-before-level-3.md). A lookup that a census overtakes makes sure that its file still has a name. To refuse the write until the file's grace is over would have broken P56. Only root can ask a kernel before 6.18, which is what is left of [unlinked-fifo](unlinked-fifo.md).

**Test.** `a_file_that_has_just_been_held_by_its_path_outlives_its_unlink_at_a_quota` was the expected failure. Its control is `a_file_that_another_mount_has_only_cached_leaves_its_room_at_its_unlink`.
There is also `a_file_that_has_long_been_held_keeps_its_room`. No test stages the overtaken lookup.
At first a `stat` waited for the log only under a limit, so a failover just before the first limit lost the reader: `a_session_that_was_shown_a_file_just_before_a_failover_and_the_first_limit_is_asked`.

**Cost.** From level 3 on, a session's first `stat` of a file on each shard waits for a sync of the log, as its first open did. A census asks more mounts, and so waits for more of those that are dead. Each sends one more request for every 1,024 of the shard's files
that its kernel has, and takes 10 ms more if one of them is unlinked, or a second if that is held. A held file counts as open, for a purge too, until the next sweep after it is let go.
