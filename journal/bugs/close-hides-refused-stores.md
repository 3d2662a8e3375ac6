# `close` succeeded though a quota had refused stores through a mapping

Rank 1. Breaks P5, P35. Fixed.

**How it showed.** 12 of 16 MiB were dropped, and `close` gave no error if any other descriptor of the file had been closed first.

**Cause.** Only the kernel kept the error of a write-back, and it tells that once.

**Fix.** A write-back that fails counts as a loss, of which every handle that is open is told until it is closed.

**Test.** `a_write_back_that_is_refused_fails_every_handle_that_was_open`, and `shoal-check lost-writes`.

**Cost.** As for [failed-write-reads-old](failed-write-reads-old.md).
