# After a refused commit, reads gave the older file and no error

Rank 1. Breaks P28, P35. Fixed.

**How it showed.** A quota refused the commit that the timer makes. The program read back 0 of 1,024,000 bytes.

**Cause.** Reads took lost writes for none.

**Fix.** Each file counts its losses, and each handle remembers the count at its open. Every call compares the two, before it begins and
when it is done.

**Test.** `a_refused_commit_fails_the_reads_of_every_handle_that_was_open`, and `shoal-check lost-writes`.

**Cost.** Reads and locks give `EIO` through every descriptor of that mount that was open on the file, read-only ones too, until it is
closed.
