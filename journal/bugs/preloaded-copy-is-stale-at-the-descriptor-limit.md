# A preloaded `sendfile` copied old bytes when no descriptor was free

Rank 2. Breaks P5, P132. Fixed.

**How it showed.** An independent tester (a model) had a preloaded program use up its descriptors, and copy a file that another node had overwritten and closed. The copy differed from a read.

**Cause.** The library reads the table of mounts once a second, and took a table that it could not open for an empty one. It then left out the `fstat` that updates the kernel's pages. By reading, its `sync` passed over every mount too.

**Fix.** The `fstat` is made on any file system. A table that cannot be read leaves the last one in place. A process that has never read one still has only the kernel's `sync`.

**Test.** `sendfile_reaches_what_another_mount_has_appended_though_no_descriptor_is_free`. The case of `sync` has none.

**Cost.** One `fstat` for each such copy from another file system.
