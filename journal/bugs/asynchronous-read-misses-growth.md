# An asynchronous read past the old end finds nothing

Rank 2. Breaks P28 and P30. Open.

**How it showed.** Another mount made a file longer and synced it. A read by `io_submit` that began past the old end returned 0, with and without `O_DIRECT`, where `pread` returned the bytes. Release 0.3 does the same.

**Cause.** Linux's `fuse_direct_IO` answers a read that begins at or past the kernel's own size, and sends no request. Reads by io_uring take the same way, by the source. In older kernels only descriptors with `O_DIRECT` do.

**Fix.** The daemon never hears of the read. It would have to give every reader's kernel the new size before each write returned, and a paused daemon could not: see [sendfile-misses-writes](sendfile-misses-writes.md), where that was built and undone. A program gets round it by calling `fstat` first.

**Test.** Expected to fail: `an_asynchronous_read_finds_what_another_mount_has_appended`.

**Cost.** None.
