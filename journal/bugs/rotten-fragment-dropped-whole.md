# The good blocks of a rotten fragment could be dropped

Rank 1. Breaks P13, P61, P66. Fixed. Found by a model that reviewed the repair's code.

**How it showed.** By reading. Two ways were then staged: [a restart](restart-erases-rotten-fragments.md) and [a repair](repair-writes-off-a-readable-file.md).

**Cause.** Beside those two, any put replaced a fragment that was marked as damaged, even a remnant with fewer good blocks. A handover took blocks that the disk would not read for bad ones. And the heir of a live object's damaged fragment never got its good blocks.

**Fix.** A put replaces a record only if it gains a block and loses none. A handover waits while blocks are unreadable, and hands over the good blocks of live objects too.

**Test.** `a_read_error_is_no_verdict_on_a_fragment_and_lets_no_remnant_replace_it`, and those of the two pages above. The handover of a live object's remnant has no test of its own.

**Cost.** A drain waits for a fragment that its disk will not read and that the heir cannot rebuild.
