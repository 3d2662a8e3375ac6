# A sync succeeded on a descriptor that had lost its lock

Rank 2. Breaks P45. Fixed in 0.6. No data was lost: the descriptor had no unflushed write, and its next call failed.

**How it showed.** `an_open_for_mapping_fails_beside_a_descriptor_that_has_lost_its_lock` failed once in CI. We first blamed its `O_RDWR` open, but the line was the holder's `fsync`. At a load of 150 on 32 cores it failed 3 runs of 8. With a mount that was patched to heed its eviction 300 ms late, it failed 4 of 4.

**Cause.** A sync checked its handle, and then asked the shard for other clients' writes. If the mount heard of its eviction only then, it asked again in the next session, and the sync returned that answer.

**Fix.** The sync checks its handle again after the answer. A sync that has nothing to commit and needs no answer, as a sole writer's, still succeeds until the mount hears.

**Test.** `a_sync_from_which_the_mount_hears_of_its_eviction_tells_of_the_lost_lock` has the sync wait in the kernel of a paused mount. It failed 12 runs of 12 before the fix.
With the fix, 74 cluster tests that evict a mount passed on the patched mount, once with 0.4 s of delay and once with 1.2 s.
