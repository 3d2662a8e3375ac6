# Writes were free while a truncation was reclaimed

Rank 2. Breaks P55. Fixed.

**How it showed.** A user truncated files of very many segments and wrote them again at once, and so held 156 MiB under a limit of 32.

**Cause.** A write was taken to need no more than would bring the file's stored bytes up to its size. Segments that a truncation has dropped count as stored until they are reclaimed, so that was nothing.

**Fix.** That bound is used only for a file with no dropped segments. A write that lacks allowance waits until its own file is reclaimed, and only a later count may refuse it.

**Test.** `what_is_written_while_a_truncation_is_being_reclaimed_counts` fails without the fix.

**Cost.** That wait, near a limit only. Replicas must judge an entry alike, so the fix holds once level 3 is active.
