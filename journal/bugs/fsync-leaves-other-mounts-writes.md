# `fsync` through a writable descriptor left another mount's writes unsaved

Rank 2. Breaks P13. Fixed.

**How it showed.** One client wrote, and another then synced the file. Nothing was committed. So where one rank syncs for all after a barrier, a node's death lost what was taken for saved.

**Cause.** Only a read-only descriptor's `fsync` asked the writers, and that for the sake of its reads.

**Fix.** Every `fsync` has all writers commit, unless its client has the whole write lock. `O_SYNC` and `close` still save only their own node's writes.

**Test.** `a_sync_through_a_writers_handle_saves_what_another_client_has_written`.

**Cost.** In a shared file an `fsync` is also a `stat`, which takes the other writers' locks. It waits for a silent writer's eviction, and does not tell of what that drops.
