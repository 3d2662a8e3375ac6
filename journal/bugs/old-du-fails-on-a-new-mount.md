# Commands of release 0.5 could not read a new mount's scans

Rank 4. Fixed for scans; no release had it. Found by an independent tester of jobs, limits and killed programs (a model).

**How it showed.** On a mount of 0.6, release 0.5's `shoal du` and `shoal find -size` failed with "malformed message". Its `purge` reads the same pages.

**Cause.** A scan's facts got two optional fields for `-printf`. A build skips optional fields only in a struct that already had one, and this struct had none. The upgrade test ran only new commands.

**Fix.** The command says that it knows level 6, in a byte of the `ioctl`'s argument where an old one has a zero. Otherwise the daemon leaves the two fields out.

**Left,** by reading. An undelete's outcome has the same flaw, but sets its field only where no log tells which of two files of one name is the later. The old command then stops with that error, and the new one goes on from there.

**Test.** `all_that_the_release_before_has_stored_is_whole_at_each_step_of_an_upgrade_under_its_mounts` now runs both releases' `find`.
