# Reading for what the simulator cannot reach

**A record of a review,** of an earlier release. [The open bugs](bugs/open.md) have what is still wrong.

**Problem.** The simulator and the fault runs pass thousands of times, but they use small messages,
well-behaved clients, minutes of time and, in the simulator, no kernel. So the protocols were read
line by line with three questions: what is the largest this can be, what if the sender is hostile,
and what does the kernel or a library do that the code does not expect?

No flaw was found in two-phase commit, claims, leases, splits, exactly-once, the rejoin rule, fences
or the grounds for deleting an object. Every finding was at an edge of size, or at the kernel's.

## Fixed

| Finding | Effect | Test |
|---|---|---|
| The kernel names the owner of a `flock` or OFD lock after the address of its open file, reuses the address, and sends the release late | After `close`, `open`, `flock`, the old file's unlock ended the **new** lock. Another client could then take it too | `a_lock_does_not_end_with_the_late_close_of_an_earlier_open_file` |
| A log entry was bounded in records, not in bytes | 400 `setxattr`s of 64 KiB that waited out a failover made one entry longer than a frame. It could never be replicated, and its leader kept the lead: the shard stood still | `large_changes_that_waited_for_a_new_leader_are_logged_in_entries_that_can_be_sent` |
| Oversized attributes and inline bytes were refused only when applied | The same, from one request | `what_is_too_large_to_be_taken_is_not_logged_either` |
| Each extent of a commit moved its segment's whole vector, and each hole decoded the segment again | Ranks that interleave small records stalled every replica, again at each restart | `ranks_may_interleave_small_records_and_punch_them_out_again` |
| Nothing bounded a segment with many tiny holes | Past 20 MiB it could be neither read nor sent to a new replica | `a_segment_that_nobody_compacts_stops_growing_while_it_can_still_be_read`, `a_segment_riddled_with_tiny_holes_has_them_filled_before_it_outgrows_its_shard` |
| A commit's objects, and the number of its ranges, were not checked | One hostile request could make tens of millions of rows on every replica | `a_commit_that_no_client_would_make_is_refused` |
| `Judge` lists and job names had no limit | A long turn; memory | `a_long_list_or_job_name_costs_the_shard_no_more_than_a_short_one` |
| With two object servers and groups still one wide, the only copy could be "left to repair" | The client panicked | `a_second_server_that_has_no_position_yet_is_no_reason_to_skip_the_only_copy` |
| Many clients that commit tiny interleaved records at once reach the segment's limit before one has compacted it | `ENOSPC` with the disks empty. The refused writer now compacts and commits again | `clients_that_crowd_a_segment_with_interleaved_records_all_get_their_turn` |
| Unlocking the middle of a range was not held to the limit of 65,536 locks | A row without bound. Now `ENOLCK`, as POSIX allows | `a_file_with_all_the_locks_it_may_have_can_lose_one_but_not_have_one_cut_in_two` |
| Moving a directory logs a step for each ancestor of its destination | A million levels would exceed a frame. Now refused beyond 4,096 | `a_directory_cannot_move_so_deep_that_its_ancestors_would_not_fit_in_the_log` |
| A shard has 2^43 file serials: under three years at 100,000 creates a second | It then panicked on a create. Now `ENOSPC` | `a_shard_that_has_used_its_last_id_is_full` |
| RocksDB lets its manifest grow to 1 GiB, and a start that takes 10 s of CPU is taken for damage | After a long run, a power cut might have had all replicas set their disks aside | None. This is reasoned, not reproduced |

The two tests of scattered segments had not finished after 100 s on the old code. With an ordered map
for each segment, all the shard's tests take under 6 s together. Both were on a busy machine.

**A first test that could not fail.** Closing and locking in a loop passed on the broken code: the
release nearly always wins. An unlock commits first, so a megabyte of unflushed writes makes it late,
and then both kinds of lock were lost in the first round.

**Why not name the owner after our own handle?** That is exact for `flock`, but FUSE does not say
whether a range lock is a process's or an open file's. And a program that closes, opens and tries
its lock again would be refused by its own old one.

**The first fix had a timer in it.** A lock waited for the release of a closed handle with the same
owner, but only for 250 ms, since the owner might be a process whose child had closed the file. With
the kernel's `max_background` set to 0 a release waits for ever, and the lock was lost at once. The
mistake was to ask *who* the owner is. Now the client notes, for each locked byte, the handle that
last locked it, and a close ends just those bytes (`client/src/file/held.rs`). A process has none left
by then, since each of its closes ends them all; a new open file with an old name takes over the
bytes that it locks. Release and lock commute, so neither waits for the other, except that one
owner's changes go to the shard one at a time. That also ended the library's own form of the bug:
a dropped handle's unlock, stuck at a paused relay, overtaken by its owner's next lock. Both tests
fail on the old code: `a_release_ends_only_its_own_files_locks_however_long_the_kernel_holds_it_back`
and `the_unlock_of_a_dropped_handle_does_not_end_its_owners_next_lock_in_a_failover`.

**Why both a limit and filling holes?** The limit alone would fail a lone writer of a fine stride.
Filling alone leaves it to clients, and gives way when they race. The trap in making room is that
a commit also gives up its session's earlier objects: an ordinary compaction would have given up those
of the very commit that it made room for.

## A second reading

This one asked what outlives the call that began it, and what waits for something that no longer
matters. Both findings were first shown by a test that failed.

| Finding | Effect | Test |
|---|---|---|
| A commit made for a reader or by the timer goes on to compact, and then gives up all of its session's earlier objects of the file. `close` did not wait for it. | If the file was opened and written again meanwhile, that `close` failed with `ESTALE`, and its writes were lost. | `a_compaction_that_nobody_waits_for_gives_up_nothing_of_the_files_next_opening` |
| A reader with old extents asked for new ones only when its read had failed. | If the object was collected and one of its servers dead, it waited 65 s. | `nor_does_it_wait_for_a_dead_server_that_may_have_the_last_copy_of_what_was_overwritten` |

**A close that outlasts its lease** was looked at again. Meanwhile other clients see the file as it was.
That breaks no promise: the bytes are owed only once the close has returned, and it returns only after the
commit, which recalls every cached copy first. Renewing the lease instead would cost a checkpoint a request
for each client and shard, just when closes are slow. It stays a documented departure.

## Open

- A listing's snapshot keeps the table's unsaved writes in memory for up to a minute. Snapshots are
  bounded in number, not in bytes. That has [since been cured](bugs/pins-keep-memory.md).
