# A part of one large write outlived its mount

Rank 3. Breaks P10, P27, P39. Given up where the daemon cannot see the call, or it stalls or is synchronous. The rest is fixed.

**How it showed.** A `stat` from another mount came during one `write` of 256 MiB, and the writer's mount was then killed. 7 to 12 MiB of
the write were in the file. Overlapping writes of 4 MiB were stored mixed, from one mount and from two.

**Cause.** `fuse_direct_io` cuts a call into requests of 1 MiB and marks none as the last. Anything could come between them.

**Fix.** At a request of full size the daemon reads the call's length from the thread's registers, and takes the write lock on all its bytes before the first part. So no part
waits for another client, and everything else waits for the call's end: recalls, the timer, a `close`, `fsync`, unlock or stop on that node, and its other writes and reads of those bytes.
The daemon sees within 100 ms that a signal or a bad address has cut a call short.

What is left follows from the kernel's having no request for the end of a call. Each part must be answered before the next comes, and the call may then return with just those. So they cannot
be dropped, and nor may one stalled call hold up every other client for good (P7). They are committed after 10 s with no part, or 50 s in all. io_uring shows no registers at all.
With `O_SYNC` each part [must be durable before its answer](short-synchronous-write-is-not-saved.md).
Near a quota each part is committed by itself, so that the call is as long as fits. A sole writer's vector of over 256 short pieces looks like any small write. The 90,000th range of a file commits too.

**Test.** In the simulator `no_close_sync_unlock_or_timer_commits_a_part_of_a_long_write`, `no_write_or_read_on_any_client_meets_a_part_of_a_long_write` and
`another_clients_look_waits_for_the_rest_of_a_long_write_but_not_for_good`. On mounts `a_stat_from_elsewhere_has_no_part_of_a_large_write_committed`, `two_large_writes_of_one_mount_to_the_same_bytes_do_not_mix`
and `another_threads_close_commits_no_part_of_a_large_write`. `a_large_synchronous_write_is_committed_whole` and `a_large_write_through_io_uring_is_committed_whole` are expected to fail.

**Cost.** A look into `/proc` for each call of about 1 MiB or more. All those calls wait for it, also another client's write to other bytes that it must recall.
Two nodes that each write out of a mapping of the file that the other writes wait for each other, until the 10 s are over.
