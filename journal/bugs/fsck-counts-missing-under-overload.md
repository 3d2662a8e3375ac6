# `fsck` once counted missing objects on an overloaded machine

Rank 4. Bears on P70. Open.

**How it showed.** A developer (a model) ran `make test-kernel` with Linux 6.1, at a load of 100 to 220. `shoal-check shared-files` ended with `fsck` counting 151 missing objects, though no read had failed. That was seen once.

**Cause.** It was not traced. Servers that did not answer `fsck` in time are suspected.

**Fix.** None was tried.

**Test.** None.
