# A lock file's next holder missed a write

Rank 2. Breaks P42, P46. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. A node raised a counter under a lock on another file, unlocked, and paused for 4 s with the counter still open. The next holder read the old count.

**Cause.** An unlock committed only the locked file, and the next holder's read skipped the silent writer.

**Fix.** A client commits all its files before a lock ends or becomes shared. So the next holder finds the writes even if their node dies. A read of a file on which the client holds a lock also skips no silent writer.

**Tried in vain.** A first form had every read wait for silent writers while the mount held any lock. That made bystanders wait 30 s, and still lost the write if its node died.
A `flock` that ends by `close` ends in the background, where commits could outlast the 250 ms that a rival allows for it. So the `close` itself commits. It cannot tell whether it is the last, and takes only the files that were written since the lock.

**Test.** `an_unlock_commits_what_was_written_under_the_lock_in_other_files`, `a_read_of_a_locked_file_waits_for_a_paused_writer`.

**Cost,** by counting. An unlock takes one commit for each of the node's files with unflushed writes, other programs' too. Ranks that each lock their own file, as with HDF5, commit each other's files in more pieces.
