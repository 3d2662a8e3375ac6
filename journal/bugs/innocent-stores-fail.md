# A bystander's stores fail beside a descriptor that has lost its lock

Rank 4 (model-labelled). Breaks P44. Refused since 0.6.

**Since 0.6,** with [the fence by user](../fence-by-user.md): an `O_RDWR` open gives `EIO` while its stores would be dropped. The test is `an_open_for_mapping_fails_beside_a_descriptor_that_has_lost_its_lock`. The rest of this page tells of release 0.5.

**How it shows.** It is the stated cost of [two](fenced-process-maps.md) earlier [fixes](evicted-mapping-beside-a-new-one.md), and a developer (a model) staged it. A process loses its lock, and keeps the file open to read and write.
Another process on that node maps the file and stores, and its `msync` gives `EIO`.

**Why no cure exists.** The evicted holder can map the file and store into the bystander's page, and neither `fuse_passthrough_mmap` nor `fuse_page_mkwrite` sends a request. So no write-back is known to be the bystander's alone.
The two cannot have pages of their own: `fuse_inode_uncached_io_start` refuses a second backing file for an inode. To write such pages back was the earlier behaviour, and it wiped a successor's update with no error.

**Test.** `a_bystanders_store_is_kept_beside_a_descriptor_that_has_lost_its_lock` is expected to fail.
