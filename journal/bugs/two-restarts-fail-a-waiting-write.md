# Two failovers used up a write's wait for room

Rank 4 (model-labelled). Breaks P11. Fixed from level 6 on. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it shows.** Kept files fill the disks, another client has just unmounted, and a write waits. A metadata server is restarted after 35 and 74 s. The write gives `ENOSPC` after 121 s, in 2 of 2 runs. Before that fix it succeeded after 43 s.

**Cause.** [Each new leader waits 45 s for a reader that may have been evicted](census-reaps-held-file.md), and a restarted replica assumes that one was.

**Fix.** While room is needed and such a reader may return, the leader logs `Record::AwaitedReaders` every 5 s. The shard's header counts those, and the end of another reader's session sets the count to zero. A new leader waits only for the rest of the 45 s, and one period more.
Its census for full disks now begins after that wait. In release 0.5 it began at once and refunded the files, which made no room, and took them out of every later census.

**Tried in vain.** The first trial logged the wait from within that census. It logged nothing, as the refund left no file for a second census.

**Not chosen.** To let each replica count the time in memory. A replica that has restarted knows nothing of it.

**Test.** `failovers_in_a_row_do_not_keep_room_from_a_writer_for_longer_than_it_waits` was the expected failure. `the_wait_for_one_evicted_reader_takes_nothing_from_the_time_of_the_next` guards the reader. Both are stories of the shards, and the cure has not been tried on real servers.

**Cost.** A record every 5 s while writers wait. Each failover still adds up to 10 s to their wait. An evicted client's 45 s may now be spread over several leaders.
