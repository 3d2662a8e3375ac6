# A frozen metadata server holds up a directory for 5 s

**What is left today.** P80 has allowed 5 s since release 0.5, so the wait itself is no bug. But the simulator's move takes 5.23 s, which is over that bound. The bug was listed as follows.

Rank 3. Breaks P80. Open. Found by an independent tester of the clients' fixes (a model).

**How it showed.** A server froze while a node renamed a subdirectory. The rename, and that node's creates beside it, took 5.0 s in 2 of 6 freezes. An `rmdir` took 4.1 s. Both had taken 2 s at most.

**Cause,** by reading. It is the price of [a right `getcwd` across a failover](getcwd-old-after-failover.md). Watches are not logged, so a new leader waits for as long as any watcher could need to come back. The call keeps its parent's lock meanwhile.

**Fix.** None. The cure stays, since a wait is better than a wrong path. Logging who watches would end the wait.

**Test.** `a_move_that_nobody_watches_goes_on_within_5_s_of_a_servers_silent_death` is an expected failure. It allowed 2 s until the bound was checked, and this page then gave the move's time as 5.0 s.
