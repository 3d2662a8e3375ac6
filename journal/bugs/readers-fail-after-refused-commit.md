# A refused commit fails the reads of saved bytes

Rank 4. Breaks P56. Open.

**How it shows.** A quota refuses a commit. A read-only descriptor on that node then gets `EIO` until it is closed, also for saved bytes that the lost writes had not touched.

**Cause.** It is the price of [a cure for reads that gave the older file](failed-write-reads-old.md). A file counts its losses, and does not remember their bytes.

**Fix.** None was tried. An error is better than old bytes, and a new descriptor reads the file.

**Test.** `a_refused_commit_spares_a_reader_of_saved_bytes_that_it_has_not_touched` is an expected failure.
