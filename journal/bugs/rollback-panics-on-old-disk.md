# The release before may panic on a disk that it should refuse

Rank 4. Breaks P69. Open.

**How it showed.** A model found it [by reading](../upgrades.md). It has not been staged.

**Cause.** A server on a disk from before a switch of level can take entries of the new level before the managers have told it of that level. If it is rolled back to the old release just then, nothing on the disk bars that release. Its peers turn it away in any case.

**Fix.** None was tried. Taking no entries before the managers answer would not do while they are away, so the leader would have to tell its level.
