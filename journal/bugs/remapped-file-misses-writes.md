# A file that was mapped again missed writes

Rank 1. Broke P27, P34. Fixed from level 4 on.

**How it showed.** With no fault, a program mapped and unmapped a file over and over. A fifth to a third of its stores over another mount's writes were lost (the study's figure).

**Cause.** The end of the last mapping reached the shard after the beginning of the next, so the shard forgot the mapper.

**Fix.** All of a client's mappings of a file share [one use](../file-uses.md). The shard ends a use only for a request that is later than the one that began it.

**What failed.** To send no end while a new mapping exists. An end that is already on the wire can still be overtaken. Level 3 has only that much of the cure.

**Test.** `the_delayed_end_of_a_mapping_does_not_end_the_next`. The simulator's mapper now maps its file again and again.

**Cost.** Two log records for each mapping. To open, map, touch and close a file took 3.9 ms, and 1.6 to 2.0 ms in release 0.3 (dev builds, on a busy machine).
