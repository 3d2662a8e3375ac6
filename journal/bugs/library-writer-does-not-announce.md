# A write through the Rust library left other nodes' mappings stale

Rank 2. Breaks P5, P34. Fixed.

**How it showed.** The developer of [an earlier fix](sendfile-misses-writes.md) (a model) noted it by reading. Once the simulator's writer stopped calling `File::announce`, the mapper had old pages after writes that had returned.

**Cause.** Only the mount committed and announced a write beside another node's mapping.

**Fix.** `File::write`, `append`, `punch` and `allocate` now do so themselves, and so does a truncation by `set_attr`. The calls from which the mount builds a system call of several pieces, such as `write_for`, still leave that to their caller.

**Test.** `pages_that_take_in_only_what_has_changed_are_right_when_a_write_returns_also_after_faults`, whose writer no longer announces by hand.

**Cost.** One more request for a library's truncation. Beside a mapper, a library's write costs what a mount's does, and waits for a silent mapper's eviction.
