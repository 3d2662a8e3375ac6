# A write that one pool refused dropped another pool's kept files

Rank 1, for kept files. Breaks P113. Fixed from level 5 on. Found by a reviewer of the code (a model), by reading.

**How it showed.** In a story of the shards, two pools were full, and writes to one could not spill into the other. A write to the first cost the second its kept file.

**Cause.** A refused writer did not name its pool, so files gave way on the full disks of all pools.

**Fix.** The writer names its pool. Files give way only there, and in the pools that it may spill into.

**Test.** `a_write_that_one_pool_refuses_costs_another_full_pool_no_file`.

**Cost.** A new request in level 5. A mount of release 0.4 names no pool, and still counts for every full one.
