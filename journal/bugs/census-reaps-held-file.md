# A census deleted a file that a client held between two sessions

Rank 4. Bears on P23 and P44. Fixed. Found by a developer (a model), by reading.

**How it showed.** In a story of the shards, a reader was evicted, and its file was unlinked. A write needed that file's quota, and the file was gone when the reader came back.

**Cause.** A census asks sessions, and [an evicted client has none until its next one reports](census-misses-a-new-session.md).

**Fix.** For 45 s after a reader's session has ended, a census refunds its files and keeps them, as it does for a silent reader.
A new leader takes its readers from the log. The log does not tell when a session ended, so once any has, the leader also keeps the files during its first 45 s.

A census for full disks cannot wait that long after every failover, as [writers would get `ENOSPC`](restart-ends-the-wait-for-room.md). So each replica notes, by its own clock, when it last applied the end of a reader's session. A new leader keeps the files only if that was within 45 s of the last leader's end. A replica that has just loaded its table assumes that it was.

**Test.** `a_census_frees_the_quota_but_keeps_the_file_of_a_client_that_is_between_two_sessions`, and `so_does_the_census_of_a_leader_that_has_never_served_that_client`. For full disks, `full_disks_after_a_failover_wait_for_a_client_that_has_just_been_evicted` and `a_follower_that_takes_over_on_full_disks_waits_only_for_a_reader_that_has_just_been_evicted` failed without the fix.

**Cost.** A shard cannot tell an eviction from an unmount, so after either, and after a failover, such files take their room on the disks for the usual 45 s. On full disks a writer then waits up to 45 s more, also if the new leader has just started. Below level 6, [a second such failover can use up its 120 s](two-restarts-fail-a-waiting-write.md).

**Not chosen.** If no census deleted, any user could always have a file's room twice, through an `O_PATH` descriptor.
