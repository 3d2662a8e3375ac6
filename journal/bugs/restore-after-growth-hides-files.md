# A restore of a full cluster that had grown hid unchanged files

Rank 3. Breaks P153, P6 and P70. Fixed from level 5 on.

**How it showed.** An independent tester of the operator's tools (a model) backed up six object servers at 81%, added six, and filled all to 92%. After the restore the disks filled, `fsck` passed, and 21 of 290 unchanged files gave `EIO` until `shoal resume-collection`.

**Cause.** The restored map gives every position back to the old servers, which have no room for the later objects. Readers did not ask the servers that still held the fragments. `fsck` counted a fragment wherever it was.

**Fix.** After a restore, and after a vouch for the managers, a server that starts with fragments of another's position is entered as a former owner. Readers ask it until the owner has caught up. [`fsck` fails](fsck-counts-missing-under-overload.md) if too few fragments are where readers look.

**Not chosen.** Entering a holder at each report would enter it again as soon as it was released, before it could drop anything. Making it the owner would spare the disks, but could crowd a failure domain on the way.

**Test.** `unchanged_files_are_read_after_the_restore_of_a_full_cluster_that_has_grown`.

**Cost.** None. The old servers' disks can still fill until collection is resumed. Object servers that have never been at level 5 do not report their positions.
