# Managers that have run on old disks make the right ones stop

Rank 3. Breaks P62. Given up.

**How it showed.** In a review of [managers-forget-sessions](managers-forget-sessions.md), the managers ran on old disks and then got their own back. In 4 of 5 runs they then said that they knew less than the servers,
and reads hung. After `shoal server vouch manager0`, 24 of 24 files were right.

**Cause.** Old managers went on until a server showed their loss. If they changed the map meanwhile, the servers had seen an epoch that the right disks lacked.

**Fix.** The case that showed is cured. Object servers keep [the managers' clock](managers-and-shards-go-back-together.md) on their disks, so copies that are over two seconds old never go on, and the right disks then do.

What is left is a copy that lacks nothing that any server has seen. It cannot be told from the original, so it must go on. Once it has acknowledged a change, the original lacks that change. Managers that return on it are then,
to every node, just as those that return on a backup, and must stop: they would undo moves of data. No design tells the two apart.

**Test.** `managers_go_on_with_their_own_disks_though_old_ones_have_run_meanwhile` passes now. `managers_go_on_with_their_own_disks_though_a_perfect_copy_has_run_meanwhile` is expected to fail. It also requires that a vouch ends
the stop, and that every file is then right.

**Cost.** Managers that are restored from a copy now stop for a vouch even if they lack nothing but time. It takes level 3.
