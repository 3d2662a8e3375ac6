# A store is not seen where it equals an old page

Rank 2. Breaks P27, P34. Given up.

**How it showed.** One node had a page of zeros mapped. Another wrote the number 1 there and synced. With no lock or `stat` in between, the first stored 0 over it, and the file kept 1. A store of 256 made 257. `msync` succeeded.

**Cause.** It came with the cure of [mappings-share-a-page](mappings-share-a-page.md). A store shows only as a difference from the page as it was fetched.

**Fix.** Another mount's write now returns only once the old page is gone, as in [sendfile-misses-writes](sendfile-misses-writes.md). So all three stores are kept.

That leaves a daemon that stands still or is cut off for over a second, and writers below level 3. Where a byte of another client's would be kept, the write-back gives `EIO` if both have changed one byte differently, or if the page shows a store in the same aligned four bytes.

**Given up** is, in that case, a store that changes nothing in the old page, or only other words than the other client has. That looks exactly like two clients with a slice each. To refuse it, every shared page would have to give `EIO` whenever a mount has been slow for a second, which breaks P49.
The kernel sends no request for a store into a page that it has, so only a writer that waited for ever could rule it out. We tried to refuse a page that shows no store. Disjoint cells then gave `EIO` within seconds, as a page can be written back between a store's fault and the store.

**Test.** `a_writers_mapping_shows_what_another_mount_has_written_and_any_store_over_that_is_kept`, and
`a_store_over_another_mounts_bytes_is_kept_whole_or_fails_though_the_page_is_old`, whose last cases are expected to fail.

**Cost.** Slices that meet within four aligned bytes can give `EIO`. Writes wait for other nodes that have the file mapped.
