# An `RWF_APPEND` gave `EAGAIN` beside an overwrite of its batch

Rank 4. Breaks P29. Fixed in part. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it showed.** Another node had appended. One `io_submit` then had an append by flag, and an overwrite of 4 KiB across the file's former end. The append gave `EAGAIN` in 10 of 10 batches.

**Cause.** [A request that lay inside a write of the batch](aio-batch-appends-an-overwrite.md) counted as unseen, even if the kernel could never have cut that write there. Two appends of different lengths were unseen too.

**Fix.** A request can lie inside a write only beyond the earliest place at which the kernel can cut it, which follows from the number of its buffers. Lengths need not agree if the request must be its write's last.

**Tests.** `an_append_by_flag_is_not_refused_beside_an_overwrite_across_the_old_end_or_a_longer_append` failed without the fix.
`an_append_by_flag_is_not_refused_beside_an_overwrite_that_begins_at_the_old_end` is an expected failure.

**Left.** The append still gives one `EAGAIN` if an overwrite of its batch begins exactly at the former end, or reaches it after about 1 MiB or 128 buffers. So it can if the batch has another append that may take several requests. An overwrite at the former end can get that error too.
The first two requests can look just like the append's, and a wrong guess would overwrite the other node's bytes.
