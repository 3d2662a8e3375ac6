# A sync succeeded on a descriptor that had lost its lock

Rank 2, and rank 1 for [a sole writer](#a-sole-writer). Breaks P45 and P96. Fixed in 0.6.

**How it showed.** `an_open_for_mapping_fails_beside_a_descriptor_that_has_lost_its_lock` failed once in CI. We first blamed its `O_RDWR` open, but the line was the holder's `fsync`. At a load of 150 on 32 cores it failed 3 runs of 8. With a mount that was patched to heed its eviction 300 ms late, it failed 4 of 4.

**Cause.** A sync checked its handle, and then asked the shard for other clients' writes. If the mount heard of its eviction only then, it asked again in the next session, and the sync returned that answer.

**Fix.** The sync checks its handle again after the answer.

**Test.** `a_sync_from_which_the_mount_hears_of_its_eviction_tells_of_the_lost_lock` has the sync wait in the kernel of a paused mount. It failed 12 runs of 12 before the fix.
With the fix, 74 cluster tests that evict a mount passed on the patched mount, once with 0.4 s of delay and once with 1.2 s.

## A sole writer

**How it showed.** That fix left the sync that asks nobody: one with nothing to commit, on a client that takes itself for the file's only writer. After an eviction of which the mount had not heard, it succeeded on a descriptor that had lost its lock, 6 times of 8.
**It also lost data, with no file lock.** Another node wrote the file after the eviction, the woken node's `fsync` succeeded, and the other node was killed. Its write was gone in 6 runs of 6, and in none where the sync came 3 s later.

**Fix.** The write lock has no lease, so it proves nothing by itself. The sync now asks the shard unless it has itself begun a commit, or has the file's attributes cached under a lease. A mount made that request anyway, afterwards, to refresh its pages. For the Rust library it is new.

**Test.** `a_sync_with_nothing_to_commit_tells_of_a_lock_that_its_sole_writer_has_lost` failed 3 runs of 3 before the fix. With the fix, the staged loss came in 0 runs of 6.

[Some other calls still succeed](lost-descriptor-calls-succeed.md).
