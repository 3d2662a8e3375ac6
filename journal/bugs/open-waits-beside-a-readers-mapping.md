# An open to write waits for a silent writer, beside a reader's mapping

No bug, on a later reading (model-labelled): an `O_RDWR` open makes a writer, and P48 lets a silent client hold other writers up until its eviction. [The semantics](../../docs/use/semantics.md) describe it, and a plain test holds it to that. It was listed as follows.

Rank 4. Breaks P48. Open, and new in release 0.5.

**How it showed.** An independent tester of the new fixes (a model) paused a file's writer for 10 s. On a node that had mapped the file to read, an `O_RDWR` open waited out the pause, in 3 of 3 runs.

**Cause,** by reading. If the file's twin has pages, the open makes its node a mapping holder, which waits for every earlier writer. Elsewhere the first fetch does that.

**Fix.** None was tried. The kernel fetches no page past the twin's size. So without the wait, a load of what the silent writer has appended would give `SIGBUS`, though that write has returned.

**Test.** `an_open_to_write_beside_an_idle_readers_mapping_ends_at_a_paused_writers_eviction` has the staging of the former expected failure. The open must succeed within 6 s of the eviction's 30 s, while the writer is still paused.

**Cost.** None.
