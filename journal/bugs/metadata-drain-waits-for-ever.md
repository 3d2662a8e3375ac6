# `drain --wait` never ended if the other metadata servers lacked room

Rank 4. Breaks P146. Fixed. Found by an independent tester who held a record against the promises (a model).

**How it showed.** One of four metadata servers was drained, and the other three had too little room for its replicas. `shoal server drain --wait` was killed after 90 s. `status` said only that a server "cannot write to its disk".

**Cause.** The command took a shard that is moving for a drain that goes on.

**Fix.** `status` names the drain and the server that it waits for. The command fails once that has lasted for 15 s, and the drain goes on when there is room.

**Test.** `a_drain_names_the_server_that_has_no_room_for_a_shard_and_ends_once_there_is_some`, and `the_wait_for_a_drain_ends_when_its_shards_go_on_lacking_room`.

**What is left.** The managers do not know how large a shard is, so the shards that fit still move, and use up the others' room down to their reserves. A new replica whose disk stalls is reported in the same words.
