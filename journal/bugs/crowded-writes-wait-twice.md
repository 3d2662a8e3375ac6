# With no object server, a write in a crowd waited twice its limit

Rank 2. Breaks P7. Fixed.

**How it showed.** Both object servers of two were paused, and 400 threads each wrote 16 MiB through one mount. The longest of those calls took 352 s.

**Cause.** The 120 s counted from when a request reached the client library. Its time in the mount's backlog did not count, and each MiB of a call is a request of its own.

**Fix.** The mount tells the library when the call's first request came. A write leaves the backlog, and the line for memory, once the servers have been out for all of its time. The longest then took 123 s.

**Test.** `a_crowd_of_writes_through_one_mount_ends_within_one_limit`, and on simulated time `a_write_that_has_stood_in_another_line_gives_up_though_later_ones_hold_the_memory`.

**Cost.** The first test waits for two minutes. Where the mount cannot see a call's registers, as with io_uring, each request still counts by itself.
