# `sendfile` gives zeros beside its own node's appends to a file that another node has cut

Rank 2 (model-labelled). Breaks P40. Fixed in release 0.6. A developer (a model) found it with random calls, while curing [a similar bug](sendfile-gives-zeros-after-a-cut.md).

**How it shows.** A program appends to a log without pause, another node cuts the log, and a `sendfile` on the appender's node gives zeros past the end. The file itself is right. With no truncation, none of 120,000 calls beside such appends gave zeros.

**Cause.** The kernel sends the append at the size that it holds, which is from before the cut. The daemon puts the bytes at the true end. When the append returns, the kernel grows to the end of the place that it had named, and no reply can prevent that.
A fetch during the append has meanwhile given the kernel the true size, and has been filled up with zeros. Those now pass for the file's.

**Tried.** The daemon's record of the kernel's size missed that growth, so a short fetch now always looks at the size. Together with [the cure of a stall](sendfile-stalls-a-rotated-log.md), calls with zeros were 25 of 1,052, against 18 of 374 before. An earlier attempt at both gave zeros in 35 of 236 calls, and was dropped.

**Why release 0.5 did no more.** By reading: the fetch would have to wait until the append has returned, but the append must drop the page that the fetch holds. To fail the fetch in its place gives `EINTR`, and misses an append that the kernel has yet to hand to the daemon.
A second drop just before the append's reply would cure the test's case, in which the append waits for long. It would not cure appends that wait for nothing, as most of those above did.

**Fix.** [The fetch is refused](../splices.md) with `EINVAL`, from when the append has been made until the kernel is seen to have its end.

**Left.** 1 of 7,355 calls beside such appends and cuts still gave zeros, at a load of 140 on 32 cores. The cause was not traced. Two races of the kernel's would explain it: [a page in a pipe](sendfile-gives-zeros-after-a-cut.md), and [a page that is held before the size is read](sendfile-gives-zeros-after-growth.md).

**Test.** `sendfile_gives_no_zeros_after_one_that_met_an_append_to_a_cut_file` fails on release 0.5. That release had taken it out, as an expected failure that did not show the zeros every time.
