# A disk that was mounted again passed for whole

Rank 1. Breaks P61, P70. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** One of six disks was unmounted for 14 s under its server. `status` became healthy again, but with two other servers lost, 30 of 64 files gave `EIO`.

**Cause.** Fragments had [landed in the bare mount point](unmounted-disks-take-writes.md). When the probe passed again, the server went on with an index that listed them.

**Fix.** Nothing lands there any more. Also, a disk whose probe has met an error counts as failed until the server has read its index afresh, and started over as a new incarnation.

**Test.** `a_disk_that_has_given_errors_counts_as_failed_until_its_index_is_read_again`, and the end of `nothing_lands_in_the_mount_point_of_a_disk_that_was_unmounted_under_its_server`.

**Cost.** A passing error of a whole disk costs a start of its server.
