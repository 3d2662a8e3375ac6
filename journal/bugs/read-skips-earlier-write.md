# A read showed its mount's later write without another's earlier one

Rank 2. Breaks P27, P28. Fixed.

**How it showed.** Two mounts took turns to add records. One read in 1,000 had zeros before the last.

**Cause.** The read had others commit, and then laid its own client's writes over that version, also those that had come since. A third
client's later commit could show in the same way.

**Fix.** If a write of its own client or another's commit comes in between, the read takes the write lock on its range and reads again. It
does not if its client has had that lock all along. Merely going round again could starve it.

**Test.** `a_read_shows_no_write_without_one_that_had_returned_before_it`.

**Cost.** Such a read is made twice and takes a write lock, which other writers of those bytes must then recall. Only descriptors that are
open for writing are affected.
