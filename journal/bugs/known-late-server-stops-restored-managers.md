# A late server that the backup knew stopped the restored managers

Rank 3. Breaks P12, P153. Fixed.

**How it showed.** An independent tester of the new fixes (a model) added a metadata server after a backup, and restored while one of the first four was down. When that one booted with its old disk, the managers stopped, and only another restore helped.

**Cause.** [The cure for late servers](late-server-stops-restored-managers.md) dropped only the Raft messages of servers that the map lacks. This server's messages made the others start empty replicas of the later shards, and the managers took their reports for proof of having gone back.

**Fix.** A metadata server takes Raft messages only for the shards that its disk, its map or its duties show. A server that the managers refuse takes none, so it answers no question and wins no election.

**Test.** `so_is_one_that_the_backup_knows_and_that_has_later_shards`, in the simulator.

**Cost.** A server answers for a new shard only once the managers have told it of that shard.

**No harm found.** A late server still takes messages until the managers refuse it. But the restored members have far later terms, and heed none of its later shards.
`a_late_server_that_boots_while_the_managers_are_away_changes_nothing` keeps that window open for 30 s, while none, one or both of the other members restart. It passes with no further fix.
