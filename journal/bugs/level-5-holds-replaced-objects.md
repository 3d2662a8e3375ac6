# At level 5, replaced objects fill the disks beside a dead metadata server

Rank 3 (model-labelled). Fixed in release 0.6; no release had it. An independent tester (a model) found it in the [holding of replaced objects](../closed-shards.md#holding-replaced-objects).

**How it showed.** Release 0.6 ran a cluster of level 5, with one of three metadata servers down. A file was migrated out of a pool. Two minutes later it could not be migrated back into that empty pool, which gave `ENOSPC`. At level 6 it could.

**Cause.** A leader held replaced objects at every level, but the map calls a disk tight only from level 6 on. So nothing ended the wait.

**Fix.** A leader holds nothing at level 5, as in release 0.5. To let the objects go only once a disk is full would still refuse writes, so that was not built.

**Cost.** At level 5 a vouch can still [lose migrated files](vouch-after-migration-loses-old-files.md).

**Test.** `replaced_objects_wait_for_a_lagging_member_only_where_the_map_can_tell_of_tight_disks`.
