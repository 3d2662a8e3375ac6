# A restore of a full cluster that has grown hides unchanged files

Rank 3. Breaks P153, P6 and P70. Open.

**How it showed.** An independent tester of the operator's tools (a model) backed up six object servers at 81%, added six, and filled all to 92%. After the restore the disks filled, `fsck` passed, and 21 of 290 unchanged files gave `EIO` until `shoal resume-collection`.

**Cause.** By the tester's reading, the restored map gives every position back to the old servers, which have no room for the later objects. Readers do not ask the servers that still hold the fragments.

**Fix.** None was tried yet. Such a server could be entered as a former holder of those positions.

**Test.** None yet.

**Cost.** None.
