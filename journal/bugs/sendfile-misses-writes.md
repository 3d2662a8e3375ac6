# `sendfile` gives short or old bytes

Rank 2. Breaks P5, P28, P30. Partly fixed.

**How it showed.** `sendfile`, `splice` and `copy_file_range` stopped short on a descriptor that had just been opened, beside another node's append or, with `single_user`, after its `close`. Through a descriptor that stayed open for writing they gave old bytes.

**Cause.** They go by the kernel's size and pages, on direct descriptors too. An `open` could put the size right only through some program's descriptor, and there may be none.

**Fix.** The daemon opens the inode by its number (`open_by_handle_at`). So an `open`, `stat`, `fsync` or lock leaves the size and the pages right.

What is left is a descriptor that stays open while another client changes the file. The kernel answers from what it has, and no request reaches the daemon. Only a callback could help, which would have every write
wait for the kernel of each node that has the file open, and an idle client holds no lease to call back. Such a call gives what a read-only descriptor is owed, but for zeros up to the old end if the file has been cut.

**Test.** `sendfile_reaches_the_bytes_that_its_open_had_a_writer_commit` and `sendfile_reaches_the_end_of_a_file_that_only_a_mapping_has_kept_open`. `sendfile_through_a_writers_descriptor_gives_what_a_read_would` is expected to fail.

**Cost.** Opening by number takes `CAP_DAC_READ_SEARCH`, and a look at the mount's root. A daemon without it borrows an opener's descriptor, as before.
