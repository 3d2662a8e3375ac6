# An open to write waits for a silent writer, beside a reader's mapping

Rank 4. Breaks P48. Open, and new in release 0.5.

**How it showed.** An independent tester of the new fixes (a model) paused a file's writer for 10 s. On a node that had mapped the file to read, an `O_RDWR` open waited out the pause, in 3 of 3 runs.

**Cause.** It came with [the cure that has such an open commit other writers](writable-open-copies-nothing.md).

**Fix.** None was tried yet.

**Test.** None yet.

**Cost.** None.
