# `shoal project` told a retention time that it could not read as zero

Rank 2. Breaks P113. Fixed. Found by a developer (a model), who was deleting the code for release 0.3.

**How it showed.** With `getxattr` made to time out, `shoal project --json` exited 0, and said that a project keeps no deleted files.

**Cause.** A mount of 0.3 cannot tell that time, and the command took every error for such a mount.

**Fix.** The command fails.

**Test.** `a_retention_time_that_cannot_be_read_is_not_told_as_zero`.

**Cost.** None.
