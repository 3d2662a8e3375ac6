# A short read by io_uring joined two versions of a file

Rank 2. Breaks P39. Fixed.

**How it showed.** An independent tester (a model) found it. Of 23,910 reads of 5 KiB beside a writer and a `stat`, 11 had bytes of two versions.

**Cause.** By reading: the ring follows a short read with a request for the rest. The kernel sends that request if a `stat` has made the file longer in between.

**Fix.** The daemon keeps a digest of each thread's last short read. If a ring asks for exactly the rest, the daemon reads the whole range again. If the first part has changed, the request gets `EINTR`, and the ring ends its read with the first part.

**Test.** `a_ring_gets_the_rest_of_a_short_read_only_if_the_first_part_has_not_changed`, which sends the second request itself.

**Cost,** by counting. A digest of each read that meets the end of its file. A program's own read of that rest by io_uring looks the same, and can get one `EINTR`.
