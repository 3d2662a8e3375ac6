# `shoal quota` and `shoal undelete` miss shards that have just been added

Rank 2. Breaks P57, P113 and P115. Open. No cure has been tried.

**How it showed.** An independent tester of the core (a model) added a fifth metadata server while programs on three mounts made directories, saved files in them, removed the files and undeleted them. For about 3 s, in 3 of 3 runs, `shoal quota` omitted saved bytes, and `shoal undelete` restored only some kept files and exited with 0. A later `shoal undelete` found every missed file that it was asked for. With no server added, no answer was wrong.

**Cause.** A mount asks only the shards of its own map, which may be a heartbeat period old: in `Client::usage_by_shard`, and in the `search` of undelete. By reading, `set_limit` and `set_retention` can likewise return before a new shard knows the setting, and a lookup by file handle can fail with `ESTALE` for a file on a new shard.

**A possible cure.** Ask the managers for the map first, with a time limit, and fail if they do not answer.

**Test.** None, not even an expected failure.
