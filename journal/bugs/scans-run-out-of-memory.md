# A user's scans ran out of memory side by side

Rank 4. Breaks P126. Fixed, and in no release.

**How it showed.** An independent tester of the tools' fixes (a model) ran twelve `shoal du` at once. 19 of 60 failed with `ENOMEM`.

**Cause.** Each scan reserves 16 of its user's 256 MiB, and [the new snapshots](scan-misses-renamed-name.md) did not fit in the rest.

**Fix.** A scan's snapshot goes to the local disk after 128 KiB, and takes more memory only where the disk refuses it.

**Test.** `sparing_listings_fill_the_disk_before_the_memory`.

**Cost.** Scans of long directories write to the local disk.
