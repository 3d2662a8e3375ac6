# 32-bit programs saw every directory as empty

Rank 2. Breaks P2. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** An independent tester of the new fixes (a model) listed directories with an i386 program. `readdir` gave `EOVERFLOW` after `..`.

**Cause.** [The cure for gateways' listings](gateway-listing-skips-names.md) made cookies of 62 bits, and such a program's C library refuses those.

**Fix.** A caller whose kernel stack shows a 32-bit call gets cookies of 30 bits, much as on ext4. To give all callers 30 bits would make some 75 pairs of a checkpoint's 400,000 names collide, and a gateway could skip those.

A caller outside the daemon's PID namespace has no stack to show, and may be either. It gets 30 bits if no two names collide. A listing that is resumed keeps the width of its cookie.
**The bug is left for an outsider in a directory whose names collide,** which by calculation is 1% of those with 4,600 names. Beyond 65,536 names the daemon does not compare.

**Test.** `a_32_bit_program_gets_cookies_that_fit_its_offsets`, and `a_32_bit_program_outside_the_daemons_container_gets_cookies_that_fit_its_offsets`, which both failed without their fixes. Also `a_listing_that_an_outsider_opens_again_and_resumes_shows_each_lasting_name_once`. Only x86 was run.
Expected to fail: `an_outsider_gets_cookies_of_32_bits_though_two_names_share_a_short_hash`.

**Cost.** One look at a stack for each listing. An outsider's listing hashes its names once more.
