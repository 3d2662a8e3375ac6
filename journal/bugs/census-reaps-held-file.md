# A census deleted a file that a client held between two sessions

Rank 4. Bears on P23 and P44. Fixed for quotas. Found by a developer (a model), by reading.

**How it showed.** In a story of the shards, a reader was evicted, and its file was unlinked. A write needed that file's quota, and the file was gone when the reader came back.

**Cause.** A census asks sessions, and [an evicted client has none until its next one reports](census-misses-a-new-session.md).

**Fix.** For 45 s after a reader's session has ended, a census refunds its files and keeps them, as it does for a silent reader.

**Test.** `a_census_frees_the_quota_but_keeps_the_file_of_a_client_that_is_between_two_sessions`.

**Cost.** A shard cannot tell an eviction from an unmount, so after either such files take their room on the disks for the usual 45 s.

**Left.** P23 excepts an evicted mount, and two cases still rest on that. A census for full disks deletes the files, as writers would otherwise get `ENOSPC`. And a new leader does not know of sessions that ended before it served them.
Never deleting in a census would cure the second, but any user could then have a file's room twice, through an `O_PATH` descriptor.
