# `shoal quota` and `shoal undelete` miss shards that have just been added

Rank 2. Breaks P57, P113 and P115. Fixed.

**How it showed.** An independent tester of the core (a model) added a fifth metadata server while programs on three mounts made directories, saved files in them, removed the files and undeleted them. For about 3 s, in 3 of 3 runs, `shoal quota` omitted saved bytes, and `shoal undelete` restored only some kept files and exited with 0. A later `shoal undelete` found every missed file that it was asked for. With no server added, no answer was wrong.

**Cause.** A mount asked only the shards of its own map, which may be a heartbeat period old: in `Client::usage_by_shard`, and in the `search` of undelete. By reading, `set_limit` and `set_retention` could likewise return before a new shard knew the setting, and a lookup by file handle could fail with `ESTALE` for a file on a new shard.

**Fix.** All of those take their shards from `Client::all_shards`, which asks the managers for the map. A lookup by handle does so only for a shard that it does not know. If the managers are silent, the mount asks its relay for about a second, and goes by that map. No shard is added while the managers are away.

**Test.** `usage_counts_the_files_on_shards_that_have_just_been_added` and `an_undelete_finds_the_files_on_shards_that_have_just_been_added` failed without the fix. Each also runs with a client that is cut off from the managers. The settings and the lookup by handle have no test.

**Cost.** One call to the managers for each of those commands, or about a second for each look at the map if they do not answer.

**Left.** A mount still misses new shards if the managers are silent to it, and its relay has not heard of those shards either.

**Not chosen.** To fail without the managers would break P65.
