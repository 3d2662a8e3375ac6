# A first `sendfile` beside its own node's truncation gave zeros

Rank 2. Breaks P40. Fixed.

**How it showed.** A file of 20,000 bytes was open to read and write. Another mount gave it another size, and wrote all of it. The descriptor's first `sendfile` then raced an `ftruncate` to that same size on its own mount.
In 24 of 1,113 races it gave 480 zeros, from the old end to the end of that page, and the right bytes after them. Each of those calls took a second, and a `read` afterwards was right.
Beside a `write` on its own mount, 1 of 217 gave wrong bytes beyond the end of a file that had been cut. There was no fault. ff69997 gave the zeros too.

**Cause.** By reading: a first fetch [waits only a second](sendfile-misses-writes.md) for the kernel to take the size. The kernel then clears the page beyond the end that it knows, and grows before it hands that page on.

**Fix.** The daemon has the kernel grow by a notification, which zeroes nothing and works during a truncation: before it answers a truncation, and before a first fetch.
That fetch used to rely on a `stat`. Linux 7.3 waits for the old last page before it grows by one, so a fetch of that page always took its whole second, and often came short. It now took 8 to 13 ms in 4 of 4 tries.
The rarer wrong bytes beside a `write` were not staged again.

**Test.** `a_first_sendfile_beside_its_own_mounts_truncation_gives_no_zeros`, which fails on release 0.3, and `a_first_fetch_and_a_write_to_its_page_do_not_wait_for_each_other`.

**Cost.** One notification for each truncation that makes an open file longer.
