# A purge that was stopped had removed files that its record lacked

Rank 4. Breaks P124. Fixed, and [later for `SIGKILL`](killed-purge.md) too.

**How it showed.** An independent tester of the operator's tools (a model) sent `SIGTERM` to `shoal purge --record`. Of 8,258 removed files the record lacked 2,314.

**Cause.** The purge records a batch when its answers have come, has many under way, and handled no signal.

**Fix.** At `SIGTERM`, `SIGINT` or `SIGHUP` the purge lets no further batch end its watch, records those that it has ordered, and fails. To record before the order would also cover `SIGKILL`, but would list files that the shards then spare.

**Test.** `a_purge_that_is_stopped_has_recorded_every_file_that_it_removed`, which failed without the fix.

**Cost.** A purge takes longer to stop.
