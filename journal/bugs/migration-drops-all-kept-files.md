# A migration that did not fit dropped everybody's kept files

Rank 1. Breaks P113. Fixed. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** A user ran `shoal migrate -p flash` on a file that did not fit. Another user's 10 kept files, on a pool that was 2% full, were then all gone.

**Cause.** Every put that found no room told the shards so, and they shrank all retention times to nothing. Neither side looked at the pool.

**Fix.** `FullDisks` in `proto` tells from the map which servers lack room that writes need. A shard drops only files with a fragment on those, and only while a write is refused or a rebuild must fill them. Neither a full disk nor a client's word is enough alone. A migration no longer asks for room. The first two also hold for mounts of release 0.4.

**Test.** `no_file_gives_way_on_a_writers_word_alone` and `only_the_files_that_lie_on_a_full_disk_give_way` in the shard's stories, and `kept_files_outlast_a_migration_into_a_full_pool_and_an_outage_of_their_own` in the simulator.

**Cost.** A shard reads a deleted file's objects before it drops the file. While the managers are away the map stands still, so disks that fill then get no room from kept files. A write that no kept file can help may wait 30 s for its `ENOSPC`.

**Rejected.** Only silencing the migration. Compactions, outages and old mounts say the same, and a pool that really is full would still have cost the files of other pools. Dropping files as soon as a pool takes no object, as a first version did: a migration can fill a pool that has nowhere to spill.
