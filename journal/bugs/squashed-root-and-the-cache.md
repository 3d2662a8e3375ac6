# A squashed root read what the cache held

Rank 2. Breaks P52. Fixed.

**How it showed.** With `squash_root`, root read a user's 0600 file after its owner had, on the same node. It got that file's
attribute as empty, with no error.

**Cause.** Only the shards knew of the squash. The daemon checked its cache as root.

**Fix.** A session asks each metadata server that it connects to, ahead of all requests. While one says that it squashes, the
daemon takes root for nobody, except for quotas. Root's preloaded calls then go through the kernel.

**Test.** `a_squashed_root_gets_nothing_from_a_mounts_cache_and_still_sets_quotas`.

**Cost.** `ToRelay::AskSquash` and `FromRelay::SquashesRoot` are new at level 3: one message each way for a connection. Before
that level is switched on, and on mounts of the release before, the bug stays. A squashed root has nobody's limits in the daemon.
