# A census deleted a file that a client held between two sessions

Rank 4. Bears on P23 and P44. Fixed for quotas. Found by a developer (a model), by reading.

**How it showed.** In a story of the shards, a reader was evicted, and its file was unlinked. A write needed that file's quota, and the file was gone when the reader came back.

**Cause.** A census asks sessions, and [an evicted client has none until its next one reports](census-misses-a-new-session.md).

**Fix.** For 45 s after a reader's session has ended, a census refunds its files and keeps them, as it does for a silent reader.
A new leader takes its readers from the log. The log does not tell when a session ended, so once any has, the leader also keeps the files during its first 45 s.

**Test.** `a_census_frees_the_quota_but_keeps_the_file_of_a_client_that_is_between_two_sessions`, and `so_does_the_census_of_a_leader_that_has_never_served_that_client`.

**Cost.** A shard cannot tell an eviction from an unmount, so after either, and after a failover, such files take their room on the disks for the usual 45 s.

**Left.** P23 excepts an evicted mount, and one case still rests on that. In a leader's first 45 s, a census for full disks deletes the files, as [writers would otherwise get `ENOSPC`](restart-ends-the-wait-for-room.md).

**Not chosen.** If no census deleted, any user could always have a file's room twice, through an `O_PATH` descriptor.
