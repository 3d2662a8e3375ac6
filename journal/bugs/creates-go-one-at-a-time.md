# A node's creates in one directory go one at a time

Rank 3. Broke P129. Fixed in 0.6, from level 6 on.

**How it showed.** It is the known cost of [leaving every create to the kernel](../socket-makes-nothing.md). With 20 preloaded ranks on one mount, the shards hold one create at a time. Under release 0.5 they held 20.

**Cause.** Linux holds a FUSE directory's lock over the lookup and the create.

**Fix.** [Plain creates go side by side](../creates-side-by-side.md), and preloaded ones with them.

**Test.** `twenty_ranks_of_one_mount_have_twenty_creates_in_flight_in_one_directory`.
