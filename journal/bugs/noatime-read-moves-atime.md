# A read with `O_NOATIME` moved the access time

Rank 4. Breaks P24, P26. Fixed.

**How it showed.** An independent tester of real programs (a model) ran `tar --atime-preserve=system`, which moved 20 of 20 old access times. A purge would then pass those files over.

**Cause.** Only the mount's option `noatime` was heeded.

**Fix.** The flag has the option's effect for its own open. That alone was in vain, as the lookup before the open had already opened the file; such a lookup now opens nothing. The preload library leaves such opens to the kernel, which checks that the caller owns the file.

**Test.** `a_read_with_o_noatime_leaves_the_access_time`, which failed without the fix.

**Cost.** None.
