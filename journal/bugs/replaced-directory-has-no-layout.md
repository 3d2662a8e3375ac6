# `getxattr` of `shoal.layout` gave `ENODATA` for a directory that was being replaced

Rank 3. Breaks P19. Fixed.

**How it showed.** By the name of a directory that another mount replaced without a pause, in 2 of about 1,000 calls.

**Cause.** If the directory went in both of the kernel's tries, the second was answered from its stored attributes. The layout, the project and the stripes are not among those.

**Fix.** A call that has found the directory by name is told these three as they were just before.

**Test.** `a_directory_that_keeps_being_replaced_always_has_a_layout`.

**Cost.** None.
