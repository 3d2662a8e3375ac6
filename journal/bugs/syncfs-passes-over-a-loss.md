# `syncfs` succeeded after writes had been lost

Rank 1. Broke P5. Fixed before any release had it.

**How it showed.** A quota refused the commit of an open file. `syncfs` gave `EIO` for about a second, and from then on succeeded, though the writer had been told nothing.

**Cause.** `syncfs` looked only at files that still had writes to commit. A failed commit drops those.

**Fix.** It also fails while a file is open that has lost writes, until a `close` has reported that. So one user's file can fail another's `syncfs`, as on ext4, but for longer.

**Test.** `syncfs_fails_for_writes_that_were_lost_before_it_while_their_file_is_open`.

**Cost.** `syncfs` looks at every open handle. The whole call took 0.014 ms with no file open, and 1.45 ms with 10,000 handles, which bounds this look. Those are medians of 100 calls, of a release build on a very busy machine.
