# With no object server, a large write took 120 s for each 24 MiB

Rank 2. Breaks P7. Fixed.

**How it showed.** On simulated time, with all object servers dead. One write of 99 MiB and its close ended after 481 s. 128 closes of one client, in a line for credit of 15 s, ended after 242 s.
A read that had waited for a fetch ahead took twice its 65 s.

**Cause.** Each object of a call began its own 120 s, when its wait for memory began. Each also stood in line for an attempt of its own, however late. A file that had already failed went on waiting for memory. A read whose fetch ahead had failed began afresh.

**Fix.** All objects of a call count from that call. One whose time was up when another of its session found the servers still out leaves the line; a write then fails with no attempt. So does a file that has failed.

**Test.** `a_write_of_many_objects_and_its_close_give_up_within_one_limit`, `those_whose_time_has_run_out_in_line_make_no_slow_attempts_in_turn`, `a_file_whose_object_has_failed_waits_for_no_memory_that_later_files_hold`, `a_read_that_has_waited_for_a_fetch_ahead_does_not_wait_as_long_again`.

**Cost.** None. A session still learns of an outage only by an attempt of its own, so in a crowd the limit can be passed by two turns of its relay's line. A mount's wait for room in its backlog was [another bug](crowded-writes-wait-twice.md). The kernel may ask again for a read that has failed: one `read` with five servers of six paused returned after 134 s.
