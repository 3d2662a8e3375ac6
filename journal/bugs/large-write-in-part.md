# A part of one large write outlived its mount

Rank 3. Breaks P10, P27, P39. Given up where a part must be committed before the next can come. The rest is fixed.

**How it showed.** A `stat` from another mount came during one `write` of 256 MiB, and the writer's mount was then killed. 7 to 12 MiB of
the write were in the file. Overlapping writes of 4 MiB were stored mixed, from one mount and from two.

**Cause.** `fuse_direct_io` cuts a call into requests of 1 MiB and marks none as the last. Anything could come between them.

**Fix.** At a request of full size the daemon reads the call's length from the thread's registers, and takes the write lock on all its bytes before the first part. So no part
waits for another client, and everything else waits for the call's end: recalls, the timer, a `close`, `fsync`, unlock or stop on that node, and its other writes and reads of those bytes.
The daemon sees within 100 ms that a signal or a bad address has cut a call short.

A vector's request is full at 256 pieces, however short, so the daemon looks at the call of every request of 256 bytes or more. Near a quota each part has the shard get the room for all that is unflushed. If that is refused, the earlier parts are
committed together and the call is as long as fits. If not, the call is [committed at its end](long-write-loses-its-room.md). Scattered writes commit at 90,000 ranges between calls, which leaves 5,000 for those under way.

io_uring and 32-bit programs show no length. Their calls are [ended by the inode's lock](../unseen-writes.md).

What is left follows from the kernel's having no request for the end of a call. Each part must be answered before the next comes, and the call may then return with just those. So they cannot
be dropped, and nor may one stalled call hold up every other client for good (P7). They are committed after 10 s with no part, or 50 s in all.
With `O_SYNC` each part [must be durable before its answer](short-synchronous-write-is-not-saved.md).
A shard charges a commit for the bytes that it overwrites in a file with holes, until it has applied it. At the limit such a call fits only part by part, and to refuse it would break P56. Below level 3 every call near a quota goes so.
A mapping's write-back cannot wait for a call, whose next part may come out of that page. So it still commits if it meets a quota's limit, or the 95,000th range.

**Test.** In the simulator `no_close_sync_unlock_or_timer_commits_a_part_of_a_long_write`, `no_write_or_read_on_any_client_meets_a_part_of_a_long_write`,
`another_clients_look_waits_for_the_rest_of_a_long_write_but_not_for_good`, `a_long_write_is_committed_whole_near_a_quota_and_is_as_long_as_fits` and `scattered_writes_have_no_part_of_a_long_write_committed`.
On mounts `a_sole_writers_vector_of_more_pieces_than_fit_in_a_request_is_not_torn`, `a_stat_from_elsewhere_has_no_part_of_a_large_write_committed`, `two_large_writes_of_one_mount_to_the_same_bytes_do_not_mix`
and `another_threads_close_commits_no_part_of_a_large_write`. `a_large_synchronous_write_is_committed_whole` stalls its write in a page fault, and is expected to fail.

**Cost.** A look into `/proc` for each write of 256 bytes or more. One of 4 KiB takes the daemon 17 µs in place of 12, and took its caller 59 µs in place of 29 at a load of 300. A query and its answer, at level 3.
All those calls wait for a long write, also another client's write to other bytes that it must recall.
That nodes which write out of mappings of each other's files then waited for each other was [another bug](mappers-wait-for-each-other.md).
