# The drain of a whole pool asked for files to be deleted

Rank 4. Bears on P121 and P146. Fixed, as far as it is a bug. From the list of known bugs.

**How it showed.** A pool [cannot be removed](../pools.md), and nobody had tried one whose servers are all drained or lost. In the simulator a drained pool keeps its files and takes new ones, and its servers cannot be forgotten. A write to a lost pool gives `EIO` within its limit, other pools work, and all is well once the servers return. But `shoal status` advised making room, which can never end that drain.

**Cause.** The advice came from the room of the servers that stay, of which there are none.

**Fix.** `shoal status` says that the pool cannot be removed, and to resume its servers or add others. Removing a pool would be a new feature, and stays a limit in the manual.

**Test.** `a_pool_whose_servers_are_all_drained_or_lost_keeps_its_files_and_holds_up_no_other` failed without the fix, on the advice alone.

**Cost.** None.
