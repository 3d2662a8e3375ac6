# A purge's record can end in half a line

Rank 4. Bears on P124. Open.

**How it showed.** An independent tester of the tools' fixes (a model) filled the disk of `--record`, once. The purge stopped, as it should, but left half a line.

**Cause,** by reading. The next purge appends without looking for a last newline, so its first path is joined to that line.

**Fix.** None is in this release. It could begin with a newline where the file lacks one.

**Test.** None.
