# `sendfile` of a log that another node cuts stalls its appends

Rank 3. Breaks P7. Open. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** With no fault, appends on the sender's node stalled for 1 to 3.5 s, and `sendfile` gave `EINTR` without a signal.

**Cause,** by reading. `read_to_kernels_end`, [the cure of spliced zeros](splice-gives-zeros.md), waits while the append needs its pages. That cure's test repeats a call after `EINTR`, which hides this.

**Fix.** None yet. The cure stays, as its wrong bytes were worse.

**Test.** None.
