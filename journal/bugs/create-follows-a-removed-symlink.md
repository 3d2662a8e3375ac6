# A create followed a symlink that had been removed, and emptied its target

Rank 1. Breaks P2, P13. Partly fixed.

**How it showed.** An independent tester of the new fixes (a model) let a thread's `open(O_CREAT)` lose [both races with new symlinks](create-meets-symlink.md). Two seconds after the symlinks had gone, that thread's next create followed one, in 11 of 12 rounds.

**Cause.** The second try also left a note of what it had met, though the kernel makes no third.

**Fix.** A second try leaves no note. [The case in which the kernel cuts the second walk short](create-truncates-a-renamed-file.md) is left, as is one in which another file system on the path has used up the retry.

**Test.** `a_create_follows_no_symlink_that_an_earlier_call_of_its_thread_has_met`, which failed without the fix.

**Cost.** None.
