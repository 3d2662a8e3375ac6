# `shoal fsck` aborted just after `shoal server forget`

Rank 2. Breaks P75. Fixed.

**How it showed.** It panicked on a server that had a standing in the map, and no node.

**Cause.** `forget` removed the node, and the next plan removed its standing. Whoever got the map between them kept the standing for good.

**Fix.** Both go in one step, and `fsck` passes over what an earlier manager has left.

**Test.** `no_map_has_the_standing_of_a_server_that_is_forgotten`.

**Cost.** None.
