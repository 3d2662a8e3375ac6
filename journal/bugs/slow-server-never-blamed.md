# A wait that rose while its server was busy, and stays level, is never blamed

Rank 3. Bears on P64 and P148. Given up. Found by an independent reader (a model), and never seen on real processes.

**How it shows.** In a unit test, a wait grows to 2 s while the server is busy, and then stays there for 18 s while the server is idle. None of it counts, so the server is not stood down.

**Cause.** A disk or link is blamed only for the [growth of a wait](../busy-servers.md) that is seen while the server is not busy.

**Tried in vain.** Counting every sample at which the server is not busy, up to the wait itself, cures that test. It breaks `long_turns_of_a_shards_thread_do_not_add_up_to_a_slow_disk`: a sound disk behind a shard's long turns is blamed for 1.5 s, and its server would be stood down. The samples of the two cases look alike.

**Not tried.** A load test of the disk or link would tell the two apart, if it were run whenever an idle server has a long wait that is not blamed.

**Test.** `a_wait_that_stays_long_after_the_server_was_busy_counts` is expected to fail.
