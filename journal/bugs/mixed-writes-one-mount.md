# Two writes on one mount were stored mixed

Rank 1. Breaks P32, P39. Fixed.

**How it showed.** Two threads wrote the same 47,008 or 1,000,000 bytes at once. Records ended up part one's and part the other's, and reads
showed parts of writes.

**Cause.** A write that filled an object was logged in pieces, with the lock let go between them.

**Fix.** All of a write is logged in one step. The objects that it fills are queued, and sent afterwards.

**Test.** `a_write_that_waits_for_memory_is_one_step_to_readers_and_to_other_writers`.

**Cost.** A file may hold one write more in memory than before, while it waits for room to send.
