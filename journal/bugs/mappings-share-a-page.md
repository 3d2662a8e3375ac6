# A write-back undid another client's bytes in its page

Rank 1. Breaks P13, P34. Fixed.

**How it showed.** Two nodes stored into slices that met within a page, and synced bytes were lost. Old bytes came back over a file that had been written anew.

**Cause.** The kernel writes back whole pages, and all of each was written.

**Fix.** The mount keeps each page as it was fetched or last written back. Under the write lock it reads the file, and lays only the bytes that differ over it. It gives `EIO` for a store beyond a cut, and [where it cannot tell](store-equal-to-an-old-page.md) how far a store reaches. This also replaces the record of the mount's own writes under its pages.

**Test.** `mappings_on_two_mounts_may_store_into_different_bytes_of_one_page`, `a_mapping_brings_no_old_bytes_back_over_a_file_that_was_written_anew`, and those of `originals.rs`.

**Cost.** Each write-back reads and hashes its pages first. While a file is open to read and write, each page of it that is fetched and not all zeros takes a digest, about 1% of its size, [up to a bound](page-digests-grow.md).
Only a mount's last 128 MiB of such pages have a copy. An older one that another client has changed gives `EIO`, as where two nodes update slices of 200 MiB in place that meet within a page.
