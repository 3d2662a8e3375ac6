# An evicted holder's store was written through a newer descriptor

Rank 2. Breaks P47. Fixed.

**How it showed.** After an eviction a second program mapped the file. The old holder's store then went over its successor's update, with no error.

**Cause.** The kernel writes back through the descriptor that was mapped last, and the write-back was judged by when that one was opened.

**Fix.** It is judged by the inode's oldest descriptor that can be stored through.

**Test.** `an_evicted_holders_store_is_not_written_back_through_a_newer_mapping`.

**Cost.** If a file had pages before an eviction, new programs' stores give `EIO` too, until every descriptor from before that can read and write is closed.
