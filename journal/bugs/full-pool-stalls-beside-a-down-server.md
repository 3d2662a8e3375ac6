# A nearly full pool with a server down neither spills nor makes room

Rank 3 (model-labelled). Bears on P118 and P120. Fixed. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it shows.** Of six servers the three small ones are full, and a large one is in maintenance. A write gives `EIO` after 120 s, though another pool is empty (2 of 2 runs), or kept files hold the room (1 run). If the server is dead, the write spills after 52 s.

**Cause.** [The write now waits for a third server](write-beside-full-disks-keeps-one-parity.md). Only a write that has no room spills, or has kept files give way.

**Fix.** [Such a pool spills at once, and counts as full after 60 s](../no-weak-writes.md).

**Test.** `a_write_spills_though_a_server_that_would_have_room_for_it_is_in_maintenance` was the expected failure. `a_write_beside_full_disks_waits_for_the_server_that_its_third_copy_needs` had required the `EIO`, and now requires the wait and then `ENOSPC`.
