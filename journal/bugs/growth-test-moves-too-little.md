# A test of a restore after growth failed by chance

A weak test, and no bug of the file system. Replaced.

**How it showed.** `a_repair_waits_for_the_object_servers_that_were_added_after_the_backup` failed in one of four full runs, after 125 s. Its log was lost.

**Cause.** The test grows six object servers to 14, and waits 120 s for the six to hold under three fifths of the bytes. Its small files lay in 6 of the 30 placement groups. The managers even out positions, not bytes, and which positions move depends on the order in which the new servers report.
In 61 runs of those steps, the six kept 40 to 60% of the bytes. One run ended at the limit, and ten at 58%. That is the test's first wait, which fits the 125 s.

**Fix.** Each of the 30 files is a full object, so every group has one. The six then kept 34 to 45% in four runs with different orders. The test's limits and assertions are unchanged.

**Wrong guesses.** [The entering of stray holders](restore-after-growth-hides-files.md) and [the bar on bare disks](restore-admits-bare-mount-points.md) were suspected. Neither acts before the restore.
