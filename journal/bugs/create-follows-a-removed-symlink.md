# A create followed a symlink that had been removed, and emptied its target

Rank 1. Breaks P2, P13. Fixed.

**How it showed.** An independent tester of the new fixes (a model) let a thread's `open(O_CREAT)` lose [both races with new symlinks](create-meets-symlink.md). Two seconds after the symlinks had gone, that thread's next create followed one, in 11 of 12 rounds.

**Cause.** A create that met a symlink left a note of it for its thread, to be shown to the lookup of the kernel's second try. Nothing proves that a lookup belongs to the same call.

**Tried in vain.** The first fix left no note on a second try, and dropped a note when a lookup ended the walk. Its test then failed in CI, and in 9 of 20 runs on a busy machine. Each failure that was read had emptied the target. Which way the note survived was not traced.

**Fix.** The note is gone. No lookup is answered by what a create has met.

**Test.** `a_create_follows_no_symlink_that_an_earlier_call_of_its_thread_has_met`, unchanged.

**Cost.** [`ESTALE` from a create](create-meets-symlink.md) takes a simpler race than before.
