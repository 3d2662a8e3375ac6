# A read or an `MPI_Put` into a shared mapping lost its bytes

Rank 1. Breaks P5, P32. Fixed.

**How it showed.** Ranks on one node read their input into a mapping and synced it, beside a `stat`. 5 of 5 files lacked bytes, and no call failed.
After a first fix, `MPI_Put` into a mapping still lost bytes in 13 to 17 of 20 rounds, while a third rank only mapped the file.

**Cause.** Such a call pins the pages that it fills. If they are dropped meanwhile, its bytes go to pages that are no longer the file's.
`fuse_file_mmap` drops all pages of a direct descriptor's file before the daemon hears of anything, `fuse_do_setattr` does so at a truncation, and `fuse_direct_io` drops those of a write.

**The first fix** had the daemon find a read's buffer in its caller's registers, and store the bytes there itself. It could not see io_uring, `process_vm_writev` or a read from another file system.
Those were given up, by a proof that had forgotten passthrough.

**Fix.** Mappings have [an inode of their own](../twins.md), which none of those three functions touches. The first fix is deleted. `MPI_Put` then lost bytes in 0 of 20 rounds.
What another node's change can still do is in [foreign-change-drops-every-page](foreign-change-drops-every-page.md).

**Test.** `another_mapping_loses_no_bytes_of_an_asynchronous_read_into_a_mapping` and `no_write_hole_or_truncation_of_its_own_mount_loses_an_asynchronous_read_into_a_mapping` fail on release 0.3.
`every_kind_of_read_into_a_mapping_is_kept_while_its_own_mount_drops_the_pages`, `a_mounts_own_changes_and_locks_drop_no_page_that_a_read_is_filling` and `a_seek_for_data_drops_no_page_that_a_read_is_filling` are older.

**Cost.** One more request to the daemon for each open and each close: [the figures](../twins.md#what-it-costs).
