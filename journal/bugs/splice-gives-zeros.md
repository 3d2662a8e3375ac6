# `sendfile` gave zeros beyond another node's truncation

Rank 2 (model-labelled). Breaks P33, P40. Fixed.

**How it showed.** It was the stated cost of [an earlier fix](truncation-hangs-for-good.md), and a developer (a model) staged it. Another node cut a file. Beside a thread that kept writing, a `sendfile` through a read-only descriptor copied bytes beyond the new end in 66 of 75 calls. With the fix none of 75 did.

**Cause.** The kernel fills a short fetch up with zeros. `fuse_read_update_size` takes it for the file's end only if the inode's attributes have not changed since the fetch began, and each write changes them.

**Fix.** A fetch is answered short only once the kernel is seen to hold no larger size. Otherwise the daemon gives the kernel the size by a `stat` of its own, and reads again.
A truncation on the same node waits for those pages and holds that `stat` up. So after a second the fetch fails, which frees them.

**Test.** `a_fetch_that_finds_a_cut_and_a_write_to_its_page_do_not_wait_for_each_other`, which fails without the fix.

**Without [twins](../twins.md),** as before Linux 6.9, fetches also serve page faults, where an error is `SIGBUS`. From release 0.6 on, a fetch there follows the same rules if its thread's registers show a splice. `without_twins_a_splice_that_would_give_zeros_is_refused_and_a_page_fault_is_not` shows that on Linux 7.3 with passthrough refused. Linux 6.5 to 6.8 were not run.

**Left,** by reading. Without twins, a read-ahead whose thread has left its call is answered short at once.

**Cost.** Such a fetch takes a `stat`. Beside appends it [may be refused](../splices.md).
If the kernel's second fetch fails too, the call gives `EINTR`. The first form of the fix dropped pages after a discarded `stat` too, which waited for the fetch: 6 of 200 calls then ended early, and none of 200 since.
