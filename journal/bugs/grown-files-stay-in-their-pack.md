# A sparse pack was never emptied if its files had grown

Rank 3. Breaks P67. Fixed.

**How it showed.** Found by reading the cure of [deleting-fills-the-disks](deleting-fills-the-disks.md), and in no release. Four
files of one pack had each been appended to 70 times. Their keeper made one object of 2.9 MiB of them, as a pack. No pack may have
more than 2 MiB, and servers refuse one that does, so the old pack would stay. It was not run on a cluster.

**Cause.** A file that leaves a pack takes its other small extents along, and the keeper did not add those up.

**Fix.** Only the shares move. That is also all that the keeper has found room for.

**Test.** `files_that_have_grown_too_large_for_one_pack_still_leave_theirs`, which failed before the fix. It also asks that no more is written than the old pack held.

**Cost.** None.
