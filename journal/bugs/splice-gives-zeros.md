# `sendfile` gave zeros beyond another node's truncation

Rank 2 (model-labelled). Breaks P33, P40. Fixed.

**How it showed.** It was the stated cost of [an earlier fix](truncation-hangs-for-good.md), and a developer (a model) staged it. Another node cut a file. Beside a thread that kept writing, a `sendfile` through a read-only descriptor copied bytes beyond the new end in 66 of 75 calls. With the fix none of 75 did.

**Cause.** The kernel fills a short fetch up with zeros. `fuse_read_update_size` takes it for the file's end only if the inode's attributes have not changed since the fetch began, and each write changes them.

**Fix.** A fetch is answered short only once the kernel is seen to hold no larger size. Otherwise the daemon gives the kernel the size by a `stat` of its own, and reads again.
A truncation on the same node waits for those pages and holds that `stat` up. So after a second the fetch fails, which frees them.

**Test.** `a_readers_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut`, which fails without the fix.

**Left.** A mount without [twins](../twins.md), as before Linux 6.9, answers short at once as before. Its fetches also serve page faults, where an error is `SIGBUS`.

**Cost.** Such a fetch takes a `stat`. Beside appends, the first `sendfile` after a cut [can take a second](sendfile-stalls-a-rotated-log.md), and hold them up as long.
If the kernel's second fetch fails too, the call gives `EINTR`. The first form of the fix dropped pages after a discarded `stat` too, which waited for the fetch: 6 of 200 calls then ended early, and none of 200 since.
