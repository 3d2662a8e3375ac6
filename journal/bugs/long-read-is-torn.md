# A read of over 1 MiB can mix two writes

Rank 2. Breaks P39. Open.

**How it showed.** One program overwrote a file again and again, each time with one value in one call. Others read it through descriptors that were open for writing, on the same mount and on another.
Of 428 reads whose buffer lay in over 256 pages, 320 had two values. That includes a read of just 1 MiB into a buffer that does not begin at a page. None of 685 others did. There was no fault. ff69997 does it too.

**Cause.** By reading: the kernel sends such a read as several requests. `read_whole` keeps writes out of each, but not from between them.

**Fix.** None has been tried. The daemon could know a long read by its caller's registers, as it does [a long write](large-write-in-part.md), and answer all its requests from one version.

**Test.** Expected to fail: `a_read_of_more_pages_than_fit_in_a_request_shows_one_write`.

**Cost.** None.
