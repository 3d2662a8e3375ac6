# A scan showed everything to a root without capabilities

Rank 2. Breaks P127. Fixed.

**How it showed.** An independent tester of the tools (a model) ran as user 0 with no capabilities. `ls` of a private directory was refused, but `shoal find` printed its names.

**Cause.** The shards know users, and no capabilities. The mount's own calls check those, and the scan's `ioctl` did not.

**Fix.** The daemon makes no scan for such a root, so the command crawls through the kernel.

**Test.** `root_without_capabilities_finds_nothing_in_a_private_directory`, which failed without the fix.

**Cost.** Such a caller's scans are as slow as `find`.
