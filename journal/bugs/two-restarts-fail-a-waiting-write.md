# Two failovers use up a write's wait for room

Rank 4 (model-labelled). Breaks P11. Not reached. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it shows.** Kept files fill the disks, another client has just unmounted, and a write waits. A metadata server is restarted after 35 and 74 s. The write gives `ENOSPC` after 121 s, in 2 of 2 runs. Before that fix it succeeded after 43 s.

**Cause.** [Each new leader waits 45 s for a reader that may have been evicted](census-reaps-held-file.md), and a restarted replica assumes that one was.

**Not undone,** as the old bug deleted a file that a program held.

**Test.** `failovers_in_a_row_do_not_keep_room_from_a_writer_for_longer_than_it_waits` is expected to fail.
