# The manual gave no way to repair a backup of 0.4 that names a forgotten server

Rank 4. Bears on P153. Fixed in the manual; the commands are unchanged. Found by an independent tester of the operator's tools (a model).

**How it showed.** A backup of release 0.4 was restored after an object server had been drained and forgotten. The repair needed level 5, the upgrade was refused as that server was down, and `forget` was refused as it held groups.

**Cause.** The restore brings back the backup's map and level. An upgrade needs every server of the map.

**Fix.** [The manual](../../docs/admin/recovery.md) says to set the server up again, with an empty disk.

**Test.** None of the project's own. With that step, the tester's script upgraded and repaired at the first try, in one run on real processes. All 30 files that had not been deleted read right.

**Cost.** The operator must run one more server until it is drained again.
