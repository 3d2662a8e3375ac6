# `getcwd` is late after quick exchanges and moves by several mounts

Rank 3. Breaks P2. Open.

**How it showed.** Three mounts moved and exchanged directories at random, one call at a time, while programs worked in them. In 2 of 22,100 looks `getcwd` was wrong after a quick call: it told an old place for under 0.1 s, and failed for 0.3 s.
Each came after another mount's `RENAME_EXCHANGE` and a third's move. Two more runs had 3 in 21,900, one of them `ENOENT` just after a single exchange. There was no fault.
Another mount's exchanges of the same two directories, again and again, showed none in 3,081 looks.

**Cause.** It has not been found. Now and then such a rename waits out a watcher's lease, and two of the test's wrong answers came from a plain rename just after that. So a watch may be missing for a moment. [One cause](getcwd-misses-a-forgotten-directorys-parent.md) of such answers is cured.

**Fix.** None has been tried.

**Test.** `getcwd_follows_directories_that_three_mounts_move_and_exchange` reports what it saw. It saw an old place in 4 of 12 runs on a very busy machine.

**Cost.** None.
