# Managers that have run on old disks make the right ones stop

Rank 3. Breaks P62. Open.

**How it showed.** In a review of [managers-forget-sessions](managers-forget-sessions.md), the managers ran on old disks and then got their own back. In 4 of 5 runs they then said that they knew less than the servers,
and reads hung. After `shoal server vouch manager0`, 24 of 24 files were right.

**Cause.** Old managers go on until a server shows their loss. If they change the map meanwhile, the servers have seen an epoch that the right disks lack. To those managers that looks as if they had gone back themselves.

**Fix.** None. In the review the old managers had stopped, and went on after an election. A stop now outlasts elections, but those runs were not repeated. Managers whose loss no server shows still go on.

**Test.** The simulator's `managers_go_on_with_their_own_disks_though_old_ones_have_run_meanwhile` is expected to fail. It also requires that a vouch ends the stop, and that every file is then right.

**Cost.** None.
