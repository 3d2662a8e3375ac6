# A deadlock among `fcntl` locks was not detected

Rank 3. Narrowed P41. Fixed, from level 4 on.

**How it showed.** Two processes each held a byte and waited for the other's. Neither got `EDEADLK`, as one does on ext4.

**Cause.** Nobody knew who waits for whom across files, which may be on different shards.

**Fix.** A process that holds a lock and has waited 250 ms for another finds a holder in its way, and tells shard 0's leader (`Query::Waiting`). It repeats that, soon once a second.
The leader keeps the graph in memory (`shard/src/deadlocks.rs`), and forgets a wait after 5 s of silence. The latest wait of a cycle gets `EDEADLK`, and the others go on.

A waiter never says that it has stopped: that would make a signal or a granted lock wait for shard 0. So a cycle has to be proven from reports that may be old.

| rule | why not |
|---|---|
| Any cycle in the graph | Two processes that wait for each other by turns make one |
| Each member has reported twice | Both reports may be from before the last member began to wait |
| Each member has found its holder again since the cycle closed | A holder may have left its wait by a signal, and taken the lock anew, before the waiter for it looked |
| The same in two passes, one after the other | Built |

The first three were ruled out by reasoning. Reports are numbered, so copies and late ones prove nothing, and the proof uses no clock.

As in Linux, `flock` and open-file locks get no detection, a wait is taken to be for one holder at a time, and a process counts as waiting if any of its threads does.
The graph holds 65,536 waits, and 1,024 of one session, and a search visits 1,024. Beyond that a deadlock goes unnoticed, as it does while shard 0 is down or if a member's mount is of release 0.3.

**Test.** `one_of_two_that_wait_for_each_others_range_is_told_of_the_deadlock`, `one_of_a_long_ring_is_told_of_the_deadlock_whichever_server_dies`,
`two_that_wait_for_each_other_by_turns_are_in_no_deadlock`, `open_files_that_wait_for_each_other_are_in_no_deadlock`, and those of `deadlocks.rs`.
`a_cycle_is_found_though_a_members_session_has_many_other_waits` is an expected failure for the bound of a session.

**Cost.** No request for a lock that is free, a wait under 250 ms, or a waiter that holds no lock. Any other wait makes two more queries a second, and twenty while it seems to be in a cycle. Nothing is logged.
Of two processes on two mounts one was told after 1.1 s, in each of five runs on a busy machine. ext4 tells at once.

**An independent check** ran nine processes that lock in one order on three mounts, one of release 0.3, under signals, paused daemons and the death of each metadata server. Of 660 waits 201 gave `EINTR`, and none `EDEADLK`.
A true cycle that began on servers of release 0.3 waited through level 3, and gave one `EDEADLK` once level 4 was active.
