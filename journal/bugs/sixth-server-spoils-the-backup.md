# A pool's sixth server spoils the last backup

Rank 4 by the letter of P151, but a restore then loses file data. Open, and new in release 0.5.

**How it showed.** An independent tester of the new fixes (a model) backed up a cluster of five object servers, added a sixth, and restored. All 60 unchanged files gave `EIO`, in one run. `status` had been healthy, though it said that the backup was not whole.

**Cause.** [Every object with one parity is now rewritten](growth-in-steps-keeps-one-parity.md), and a backup retains old objects only up to 5% of the disks.

**Fix.** None was tried yet. The rewriting could wait at that bound, while `status` asks for a new backup. The other cure was not undone: without it, two lost servers lose data that is promised to survive them.

**Test.** `a_backup_stays_whole_when_its_pool_gets_a_sixth_server`, an expected failure.

**Cost.** None.
