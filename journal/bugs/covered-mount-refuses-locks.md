# A mount that another had covered for a moment gave `ENOLCK` for good

Rank 4 (model-labelled). Fixed in 0.6. Found by a tester (a model) in [the fence by user](../fence-by-user.md), which no release had.

**How it showed.** A second `shoal mount` was started on a running mount's directory, and ended again. The first mount then refused every lock.

**Cause.** A new daemon marks the records of the one that it replaces, and the mark stayed after its end.

**Fix.** The mark counts only while its maker holds an `fcntl` lock on it. The marked daemon only tests that lock, so its pause holds nobody up.
A new daemon also lists the records before the mounts now. By reading, it could mark a mount that was being made beside it.

**Test.** `a_mount_grants_locks_again_once_another_that_has_covered_it_is_gone`.
