# The offset after an append omits other nodes' appends

Rank 2. Breaks P29. Given up.

**How it showed.** The developers (models) listed it among the known issues of earlier releases. The bytes land at the true end, but `lseek(SEEK_CUR)` then gives too little.

**Cause.** `fuse_direct_write_iter` takes the offset from the kernel's cached size, before it sends any request.

**Fix.** None, as no reply can change that offset.

**Test.** `the_offset_after_an_append_is_the_files_end`, an expected failure.

**Cost.** None.
