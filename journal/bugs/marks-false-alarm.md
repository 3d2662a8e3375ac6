# A host's mark can take a sound disk for an old one

Rank 4. Breaks P138. Given up.

**How it showed.** A model found two cases [by reading](../host-marks.md#what-is-left): a mark that was put back from before its disk's lineage, and the latest disk's return after an old one has run with no mark. If two members of a group meet that, the group stops until a vouch.

**Cause.** In both, the mark knows another disk as the last in use, and does not know the one that has come.

**Why it stays.** A host that is given a truly old disk of an unknown lineage sees just the same. To trust the one is to trust the other, which would bring back [a silent loss](two-old-disks.md). The vouch keeps the best log that any member has.

**Test.** `the_latest_disk_is_trusted_after_an_old_one_has_run_with_no_mark` is expected to fail.
