# `shoal quota` and `shoal undelete` miss shards that have just been added

Rank 2. Breaks P57, P113 and P115. Fixed.

**How it showed.** An independent tester of the core (a model) added a fifth metadata server while programs on three mounts made directories, saved files in them, removed the files and undeleted them. For about 3 s, in 3 of 3 runs, `shoal quota` omitted saved bytes, and `shoal undelete` restored only some kept files and exited with 0. A later `shoal undelete` found every missed file that it was asked for. With no server added, no answer was wrong.

**Cause.** A mount asked only the shards of its own map, which may be a heartbeat period old: in `Client::usage_by_shard`, and in the `search` of undelete. By reading, `set_limit` and `set_retention` could likewise return before a new shard knew the setting, and a lookup by file handle could fail with `ESTALE` for a file on a new shard.

**Fix.** All of those take their shards from `Client::all_shards`, which asks the managers for the map. A lookup by handle does so only for a shard that it does not know. If the managers are silent for 10 s, the call gives `ETIMEDOUT`, and a setting is left as it was.

**Test.** `usage_counts_the_files_on_shards_that_have_just_been_added` and `an_undelete_finds_the_files_on_shards_that_have_just_been_added` failed without the fix. `a_client_that_cannot_reach_the_managers_gives_no_answer_for_all_shards_and_sets_no_limit` covers the refusal. The lookup by handle has no test.

**Cost.** One call to the managers for each of those commands, and two for a setting. None of them works while the managers are away, which narrows P65.

**Tried in 0.5.** For the sake of P65, a mount went by its relay's map if the managers were silent for a second. It still missed new shards of which its relay had not heard either.

**Not tried.** The old shards' maps might serve in the managers' place, as a new shard gets a directory only through an older one.
