# A part of one large write outlived its mount

Rank 3. Breaks P10. Partly fixed.

**How it showed.** A `stat` from another mount came during one `write` of 256 MiB, and the writer's mount was then killed. 7 to 12 MiB of
the write were in the file.

**Cause.** `fuse_direct_io` cuts a call into requests of 1 MiB and marks none as the last. The `stat` had the first ones committed.

**Fix.** At a request of full size the daemon reads the call's length from the thread's registers. A recall that needs a commit, and the
timer, then wait for the call's end, and so does a large write of that mount to the same bytes. To guess from full-size requests alone would
hold readers up for as long as any program streams in blocks of 1 MiB. What is left: the wait ends after 10 s, and as soon as a part must
ask for a write lock, since two such writers could wait for each other. A `close` on the writer's node, `O_SYNC` and the last of
a quota commit what there is. Asynchronous writes show no registers.

**Test.** `a_stat_from_elsewhere_has_no_part_of_a_large_write_committed`, `two_large_writes_of_one_mount_to_the_same_bytes_do_not_mix`,
`another_clients_look_waits_for_the_rest_of_a_long_write_but_not_for_good`. `another_threads_close_commits_no_part_of_a_large_write` is
expected to fail.

**Cost.** One look into `/proc` for each call of about 1 MiB or more, some 20 µs. Another client's `stat`, `open` or write waits for such a
call, for up to 10 s.
