# `sendfile` from a read-write descriptor copied nothing

Rank 2. Breaks P30. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. A job held its log open. Another node opened the log `O_RDWR`, or locked it, and `sendfile` copied 0 of 11,000 bytes.

**Cause.** Neither call asked the writers, since a `read` would. But `sendfile` stops at the kernel's size.

**Fix.** Every open that can read has live writers commit, and so does every lock.

**Test.** `sendfile_through_a_writers_descriptor_copies_all_that_came_before_its_open_or_lock`, `a_paused_writer_holds_up_no_lock_on_its_file_and_no_reader_without_a_lock`.
The stories of `writers::failing_servers` now open their looker's files write-only. An `O_RDWR` open would leave no unflushed bytes for the fault to hide.

**Cost,** by counting. An `O_RDWR` open or a lock of a shared file recalls the other nodes' write locks, and waits 1.5 s for a silent writer.
