# `fsck` left out orphans whose fragments were moving

Rank 4. Fixed.

**How it showed.** The script of [an earlier bug](restore-leaves-objects-for-ever.md) could not always stage its case. In 3 of 12 runs on a loaded machine, the repair after a restore counted 35 to 83 of 100 orphans. A developer (a model) traced that.

**Cause.** `fsck` looks three times for one fragment of each orphan, to leave out what is being deleted. It asked only the server that had listed the fragment. After a handover it took the object for deleted.

**Fix.** It also asks the position's present holders.

**Test.** `fsck_counts_every_orphan_while_their_fragments_move` counted 37 of 40 without the fix.

**Wrong guesses.** [The entering of stray holders](restore-after-growth-hides-files.md) was suspected of keeping the cluster unhealthy, and the servers of erasing objects early. The cluster was healthy in all 12 runs, and in the simulator the next check counted every orphan.

**Cost.** None.
