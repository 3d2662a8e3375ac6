# A node's own truncation stalls beside its `sendfile`

Rank 3 (model-labelled). Breaks P7. Fixed in release 0.6, but beside a silent client. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it shows.** One node appends to a log, and another calls `sendfile`, `fstat` and `ftruncate` on it. Those calls stall for 2 to 4 s, again and again, and `sendfile` ends short: in 6 of 6 runs, and in 0 of 4 before that fix.

**Cause,** by reading. [A truncation waits for a resize](sendfile-gives-zeros-after-growth.md), which waits for a fetch, which waits for that truncation until its deadline.

**Also seen:** about 6% of such `sendfile` calls had zeros in the page that was cut. The kernel zeroes that page while it is in the call's pipe.

**Fix.** A truncation no longer waits for a growth. It counts itself, and a growth that a truncation has overtaken begins again. The truncation also drops the cut page before its reply, unless a fetch holds that page and waits for the reply.

**Left.** The kernel takes no size until the truncation returns. While that waits for a silent mapper, `sendfile` gives `EINTR`. By reading, a fetch that waited without a limit could deadlock with a second node's: each holds pages that the other's truncation needs dropped.

**Test.** `a_mounts_own_cut_is_answered_while_its_sendfile_holds_up_another_mounts_append` fails on release 0.5. `a_cut_puts_no_zeros_into_what_has_been_spliced` has the zeros. `sendfile_is_not_interrupted_while_its_own_mounts_cut_waits_for_a_paused_mapper` is expected to fail.
