# A read of over 1 MiB could mix two writes

Rank 2. Breaks P39. Fixed for callers whose registers show their call.

**How it showed.** One program overwrote a file again and again, each time with one value in one call. Others read it through descriptors that were open for writing, on the same mount and on another.
Of 428 reads whose buffer lay in over 256 pages, 320 had two values. That includes a read of just 1 MiB into a buffer that does not begin at a page. None of 685 others did. There was no fault. ff69997 does it too.

**Cause.** The kernel sends such a read as several requests. `read_whole` keeps writes out of each, but not from between them. Once [every read was fresh](reader-never-sees-more.md), read-only descriptors would have torn too.

**Fix.** At a request that may be a part of a longer call, the daemon finds the call's bytes in the thread's registers, as for [a long write](large-write-in-part.md). It takes a snapshot of their extents and unflushed bytes, and answers the call's other requests from that. Objects never change, so no writer waits.

It looks again at each of those requests, and not only at the first. A bad address can end a call at the edge of a request, and the thread's next call would pass for its sequel and get old bytes.

Three cases can still tear:
- Reads by io_uring or by 32-bit programs. `fuse_direct_io` marks no request as a sequel, and a read holds no lock.
- A vector of pieces so small that a request has under a third of a MiB, if the file's first change since the open comes in mid-call. To catch that, every read of 256 bytes or more would need the look.
- A read that stalls for over 45 s while its bytes are overwritten, so that its objects are collected.

On ext4 an earlier study found 81 of 205 reads of 4 MiB torn.

**Test.** `a_pread_of_more_pages_than_fit_in_a_request_shows_one_write`, and the others in `posix::long_reads`. Of reads of 3 MiB beside a writer, by `pread` and by `io_submit`, release 0.3 tore 14 of 14, and the cure none of 33.

**Cost.** One look into `/proc` for each request of over a third of a MiB that ends within the file, and for smaller ones in a file that has changed since its open. On a busy machine, in dev builds, the median read of a hole of 1 MiB took 242 µs (232 in release 0.3), and of 16 MiB 8.1 ms (8.8).

**Independent check.** None of about 9,300 reads of 4 or 5 MiB was torn. They ran beside long and short writes on the same mount and on another, truncations, mappings and a timer's signals; preloaded, as another user in a namespace of process ids; across the reader's eviction; and for 60 s after an unlink.
