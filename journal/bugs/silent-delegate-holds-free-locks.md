# A silent delegate held up locks that it never had

Rank 3. Breaks P43, P48. Partly fixed.

**How it showed.** P48 lets a lock that a silent client let go in its last second count as held. With [delegations](../real-programs.md#delegations), other free locks gave `EAGAIN` until the eviction too. That was never released.

**Cause.** The shard cannot know a silent delegate's locks, so the delegate counts as holding all that its delegation covers.

| the silent client had | now |
|---|---|
| A `flock`, for any length of time, and the rival wants an `fcntl` lock; or the reverse | **Fixed.** A delegation covers one family. That of a new file covers `flock`. |
| Left the file open without a lock, and the return was lost with a server | **Fixed.** That return is a request, which is repeated until it is logged. |
| Closed the file, and the return was lost with a server | **Narrowed** from 30 s to the time that the client takes to lose the server or to get a new map, which was under 10 s in the simulator. The client then repeats its last 256 returns. A loss with neither sign still waits for the shard's reminder. |
| Made a lock call in its last second, and the rival wants another range or mode | **Fixed** in release 0.5. Only a `flock` in the delegation's own mode is taken under it. Every `fcntl` lock goes to the shard, and a downgrade returns the delegation. |
| Made or emptied the file in its last second, and has yet to take its `flock` | **Fixed** in release 0.5. A client asks for a delegation only with a lock. In 0.6 a create [brings one again](../flock-with-a-create.md), for which rivals wait and are not refused. |

**Why that takes requests.** Take a second client that did take the wanted lock just before its silence. It sends the very same messages, so no shard can tell the two apart, and to grant the lock would break P41.
The only cure is a request before the lock, which is what a delegation saves: one for each range of SQLite's. So each `fcntl` call now waits for a log entry, as in release 0.3. The test is `a_silent_client_keeps_nobody_from_a_range_or_a_mode_that_it_does_not_hold`.

**The judge had excused the last case.** The simulator's seed 6000022 refused a free `flock`, and its judge got an excuse for a silent creator. A reader of the tests' history (a model) pointed that out. The excuse is gone, with the guess that a client would lock its next new file.
In 0.5 that cost each netCDF-4 file one request, which waited for a sync. The test is `a_silent_client_keeps_nobody_from_locking_a_file_that_it_has_only_emptied_or_made_to_write`.

**Not built.** A request for each return at a close would end the third case. It would cost every netCDF-4 rank on a mount a fourth request.

**Test.** `a_delegate_excludes_others_through_a_failover_and_in_silence_only_from_its_own_family`. `a_return_is_repeated_whichever_server_fails_as_it_is_sent`, which failed with the repeats taken out. The load of locks under faults passed 24 seeds.
`a_closed_lock_is_free_though_its_return_was_lost_and_its_client_is_silent` is an expected failure for the third case.

**Cost,** by counting. A program that uses both families on a file at once sets its locks at the shard. One that takes an `fcntl` lock on a new file pays a request for the delegation. An open file's idle delegation costs a request, where it cost a message.

**An independent check.** Six processes on two mounts raised counters under `flock` and `fcntl` locks of the same new files, while two metadata servers were killed and one was paused. None of 2,808 steps was lost, in one run. No client was silent.
