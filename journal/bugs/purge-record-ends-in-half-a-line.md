# A purge's record can end in half a line

Rank 4. Bears on P124. Fixed.

**How it showed.** An independent tester of the tools' fixes (a model) filled the disk of `--record`, once. The purge stopped, as it should, but left half a line.

**Cause.** The next purge appended without looking for a last newline, so its first path was joined to that line.

**Fix.** The next purge ends the line, and marks it as void. A bare newline would leave a part of a path, which could name a file that was never removed.

**Test.** `a_record_that_was_cut_short_names_just_the_removed_files_after_the_next_purge`.

**Cost.** The purge must be able to read its record.
