# A preloaded create of a directory's name gave `EACCES`

Rank 3. Breaks P58. Fixed.

**How it showed.** A review of ff69997 noted that `open(dir, O_CREAT)` gave `EACCES` with the library, and `EISDIR` without.

**Cause.** The daemon checked the caller's rights to the directory before its kind.

**Fix.** A create that the daemon would refuse so is left to the kernel.

**Test.** `a_create_that_meets_a_directory_says_so_whatever_its_mode`, which was written after the fix.

**Cost.** Such a call is made twice.
