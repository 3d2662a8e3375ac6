# 32-bit programs saw every directory as empty

Rank 2. Breaks P2. Fixed, and in no release.

**How it showed.** An independent tester of the new fixes (a model) listed directories with an i386 program. `readdir` gave `EOVERFLOW` after `..`.

**Cause.** [The cure for gateways' listings](gateway-listing-skips-names.md) made cookies of 62 bits, and such a program's C library refuses those.

**Fix.** A caller whose kernel stack shows a 32-bit call gets cookies of 30 bits, much as on ext4. FUSE does not tell of that, so **the bug is left for a 32-bit program whose stack the daemon cannot read,** as outside its PID namespace. To give all callers 30 bits would make some 75 pairs of a checkpoint's 400,000 names collide.

**Test.** `a_32_bit_program_gets_cookies_that_fit_its_offsets`, which failed without the fix. Only x86 was run.

**Cost.** One look at a stack for each listing.
