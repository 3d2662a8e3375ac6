# A late server that the backup knows stops the restored managers

Rank 3. Breaks P12, P153. Open.

**How it showed.** An independent tester of the new fixes (a model) added a metadata server after a backup, and restored while one of the first four was down. When that one booted with its old disk, the managers stopped, and only another restore helped.

**Cause.** By reading, [the cure for late servers](late-server-stops-restored-managers.md) drops only the Raft messages of servers that the map lacks. This server's messages make the others start empty replicas of the later shards, and the managers take their reports for proof of having gone back.

**Fix.** None was tried yet. An empty replica that only a message has started should prove nothing.

**Test.** None yet.

**Cost.** None.
