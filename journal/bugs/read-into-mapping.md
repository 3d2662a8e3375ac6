# A `read` into a shared mapping lost its bytes

Rank 1. Breaks P5, P32. Given up.

**How it showed.** Ranks on one node read their input into a mapping and synced it, beside a `stat`. 5 of 5 files lacked bytes, and no call failed.

**Cause.** A direct read pins the pages of its buffer. If they are dropped meanwhile, its bytes go to pages that are no longer the file's. The mount took its own commits for foreign changes, and dropped all pages at the next `stat`.
The kernel itself drops them all at each `mmap` and each change of size. Once all reads were direct, 21 of 31 rounds lost bytes beside an `mmap` every 20 ms.

**Fix.** The mount's own versions drop no page, nor does an unlock. And before it answers a read, the daemon finds its buffer in the caller's registers. What lies in a shared mapping of any of the node's Shoal mounts it
stores there itself, and reads it back. From then on a drop writes those bytes back first. If that store fails, the read gives `EIO`. No round has lost bytes since, beside any of seven neighbours.

Another client's change [drops only the pages that it has changed](foreign-change-drops-every-page.md), and a new size from there no others.

**Given up** are reads whose buffer no daemon can find: io_uring, an `io_submit` of over 128 requests or of two for the same bytes, a caller that it may not trace, and `O_DIRECT` from another file system, which sends Shoal no request at all.
`fuse_file_mmap` drops all pages of a direct descriptor's file before the daemon hears of anything, `fuse_do_setattr` does so at a truncation, and `fuse_direct_io` drops those of a write. No flag turns that off.
`invalidate_inode_pages2` takes a pinned page like any other, and the read then fills a page that no file has. All that the daemon sees is a write-back of the page as it was, just as after a store that changed nothing.
Only descriptors that go through the page cache are spared the drop, and those [gave wrong bytes](torn-cached-read.md) to every program.

`SEEK_DATA` and `SEEK_HOLE` need the stores, and dropped all pages for them. From Linux 6.16 on they have them written back, and drop none. Before that, only a drop waits for a write-back while `fuse_file_llseek` has the inode locked:
`fuse_flush` and `fuse_fsync` take that lock, and `sync_file_range` returns once the kernel has made its own copy. To call every fetched page data would break P33.

**Test.** `every_kind_of_read_into_a_mapping_is_kept_while_its_own_mount_drops_the_pages`, `no_drop_of_its_pages_loses_the_bytes_of_a_read_into_a_mapping` and `a_mounts_own_changes_and_locks_drop_no_page_that_a_read_is_filling`.
`a_seek_for_data_drops_no_page_that_a_read_is_filling` is for the seeks. `another_mapping_loses_no_bytes_of_an_asynchronous_read_into_a_mapping` is expected to fail.

**Cost.** While any mount of a node has pages of a file that is open to read and write, each read on that node takes a look into `/proc`, on another thread. Otherwise it takes one more `fcntl`. Bytes for a mapping are copied three times.
A `stat` of a file with pages may wait for its own mount's commit. A seek in a file with pages to store into takes an `open` by the daemon.
