# After an eviction, an idle descriptor fails every later mapping of its file

Rank 4 (model-labelled). Breaks P35, P44. Refused since 0.6.

**Since 0.6,** with [the fence by user](../fence-by-user.md): an `O_RDWR` open gives `EIO` while its stores would be dropped. The test is `an_open_for_mapping_fails_beside_a_descriptor_that_was_mapped_before_an_eviction`. The rest of this page tells of release 0.5.

**How it shows.** An independent tester of the promises (a model) had a service map a file, unmap it and keep its `O_RDWR` descriptor. The node was evicted with no lock and nothing unsaved.
Three of three later programs mapped the file and stored, and got `EIO` from `msync`.

**Cause.** A mapping from before an eviction must not be written back (P47). While its descriptor is open, no request tells of a `munmap`.
So the daemon must assume that the mapping lives, and it [cannot tell its stores from a newer mapping's](innocent-stores-fail.md).

| cure | why it was not built |
|---|---|
| Accept stores again once the pages have been found clean and have caught up | A living mapping's stores would be written back too, which P47 forbids. They may rest on loads from before the eviction. |
| Look for the mapping in every process's /proc | That look can wait for a page fault that waits for the daemon, and a daemon in a container does not see all processes. |

**Test.** `a_store_is_kept_beside_an_idle_descriptor_whose_file_was_mapped_before_an_eviction` is expected to fail.
