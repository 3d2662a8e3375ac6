# A `read` into a shared mapping lost its bytes

Rank 1. Breaks P5, P32. Partly fixed.

**How it showed.** Ranks on one node read their input into a mapping and synced it, beside a `stat`. 5 of 5 files lacked bytes, and no call failed.

**Cause.** A direct read pins the pages of its buffer. If they are dropped meanwhile, its bytes go to pages that are no longer the file's. The mount took its own commits for foreign changes, and dropped all pages at the next `stat`.

**Fix.** The client knows which versions are of its own making, and those drop no page. Nor does an unlock. When it finds another client's change, the mount compares its last 32 fetches with the file, and keeps the pages that are still right.

What is left: after another client's change a page still goes if it differs, was fetched long ago, or is being fetched just then. With a change to other pages every 20 ms, 1 of 71 rounds lost bytes, where half had. The kernel itself drops all of a file's pages at each `mmap` of it, and whenever its size changes other than by this node's write. So does `SEEK_DATA` or `SEEK_HOLE`, whose
write-back has no other way under the inode's lock. **Direct reads have widened this**: it used to take a source with `O_DIRECT` or open for writing, and now any file of a mount without `kernel_cache` will do.
With an `mmap` every 20 ms beside it, 21 of 31 rounds lost bytes. The daemon is told neither of the pin nor of the drop, and the pin comes before the read's request, so it cannot keep them apart.
It would have to find each read's buffer in `/proc`, and write to the mapped file itself. That was not built.

**Test.** `a_mounts_own_changes_and_locks_drop_no_page_that_a_read_is_filling` and `another_mounts_write_to_other_pages_drops_none_that_a_read_is_filling`. `another_mapping_drops_no_page_that_a_read_is_filling` is expected to fail.

**Cost.** A `stat` of a file with pages may wait for its own mount's commit. One that finds a change in a file that is mapped for writing reads up to 32 MiB of it again.
