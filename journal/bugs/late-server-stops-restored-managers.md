# A server that started late with its old disk stopped the restored managers for good

Rank 3. Breaks P12, P153. Fixed.

**How it showed.** An independent tester of the restore (a model) added a metadata server after the backup, and started it after the restore with its disk. The managers stopped, refused the vouch, and no new mount could read.

**Cause.** The server reported shards that the restored managers did not know, which they took as proof that their own disks were old. They logged that for good.

**Fix.** The managers refuse a metadata server whose map is from before the last restore, believe none of its counts, and name it in `status`.
That alone did not cure it. The late server's Raft messages made the other servers start replicas of its shards, and report those. So a server now drops Raft messages from any server that its map lacks. A restored membership also counts as later than every earlier one.

**Test.** `a_server_that_has_kept_its_disk_through_a_restore_is_named_and_stops_nobody`.

**Cost.** The operator must empty that server's directory.
