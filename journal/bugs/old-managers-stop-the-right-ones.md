# Managers that have run on old disks make the right ones stop

Rank 3. Breaks P62. Fixed.

**How it showed.** In a review of [managers-forget-sessions](managers-forget-sessions.md), the managers ran on old disks and then got their own back. In 4 of 5 runs they then said that they knew less than the servers,
and reads hung. After `shoal server vouch manager0`, 24 of 24 files were right.

**Cause.** Old managers went on until a server showed their loss. If they changed the map meanwhile, the servers had seen an epoch that the right disks lacked.

**Fix.** The case that showed is cured. Object servers keep [the managers' clock](managers-and-shards-go-back-together.md) on their disks, so copies that are over two seconds old never go on, and the right disks then do.

That left a copy that lacks nothing. [The host's mark](../host-marks.md) tells it by the birth time of its stamp. Such a manager starts incomplete, so a majority of copies never runs, and the originals go on.
A snapshot of the device that lacks no sync is still taken for the original. Once it has run, the original is old, and stops for a vouch.

**Test.** `managers_go_on_with_their_own_disks_though_old_ones_have_run_meanwhile`, `managers_go_on_with_their_own_disks_though_a_perfect_copy_has_run_meanwhile`, and on real processes `managers_stop_on_perfect_copies_and_go_on_by_themselves_on_the_originals`.

**Cost.** Copying the directories of two or three managers at once takes a vouch. One at a time takes none.
