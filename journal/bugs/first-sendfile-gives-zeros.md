# A first `sendfile` beside its own node's truncation can give zeros

Rank 2. Breaks P40. Open.

**How it showed.** A file of 20,000 bytes was open to read and write. Another mount gave it another size, and wrote all of it. The descriptor's first `sendfile` then raced an `ftruncate` to that same size on its own mount.
In 24 of 1,113 races it gave 480 zeros, from the old end to the end of that page, and the right bytes after them. Each of those calls took a second, and a `read` afterwards was right.
Beside a `write` on its own mount, 1 of 217 gave wrong bytes beyond the end of a file that had been cut. There was no fault. ff69997 gave the zeros too.

**Cause.** By reading: a first fetch [waits only a second](sendfile-misses-writes.md) for the kernel to take the size. The kernel then clears the page beyond the end that it knows, and grows before it hands that page on.

**Fix.** None has been tried.

**Test.** Expected to fail: `a_first_sendfile_beside_its_own_mounts_truncation_gives_no_zeros`.

**Cost.** None.
