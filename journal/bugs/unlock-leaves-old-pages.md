# An unlock left old pages in other nodes' mappings

Rank 1. Breaks P34, P47. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. Two nodes took turns at a mapped file. The first ended its turn by an unlock, a `syncfs` or a read-only descriptor's `fsync`. The second loaded the old word and stored that same value, and the store was lost though `msync` succeeded: 30 of 30 rounds.

**Cause.** Only a writable handle's own calls announced a commit. The other mapper caught up at its next poll. Until then a store that equalled its old page counted as no store.

**Fix.** The shard calls the mappers at every commit, whatever has caused it. An unlock, a downgrade, a `syncfs`, a release and a reader's `fsync` or `close` wait for their acknowledgements, by the inode and not by the handle.
The kernel's own write-back does not wait, or two mappers would wait for each other.

**Test.** `every_end_of_a_turn_brings_its_stores_into_the_other_nodes_mapping`, `a_commit_that_nobody_announces_calls_the_mappers`.

**Cost,** by counting. One more request in those calls, if another node maps the file. They wait for a silent mapper until its eviction.
