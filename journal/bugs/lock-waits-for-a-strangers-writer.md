# Every lock on a node waited for an unrelated file's silent writer

Rank 3. Breaks P48. Fixed, and never released.

**How it showed.** An independent tester of this release's fixes (a model) found it. While one program had a file locked and mapped, and that file's writer was paused for 12 s, other programs' locks took as long.

**Cause.** [A lock refreshes all mapped files](lock-file-misses-stores.md), and did so by a `stat`, which skipped no writer of a locked file.

**Fix.** It asks only the live writers. So does a `stat` of a locked file, which had held up `ls -l`. Only its reads wait.

**Test.** None of the project's own. The tester's script showed it.

**Cost.** The first such lock still waits 1.5 s.
