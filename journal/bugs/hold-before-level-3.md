# A file that was held just before level 3 was switched on went early at a quota

Rank 3. Breaks P23. Fixed.

**How it showed.** A mount held a file by `O_PATH`, level 3 was switched on, and another mount unlinked the file. A write then got its room, and the held file could no longer be opened.

**Cause.** Below level 3 only an open made a session a reader, since an object server's audit looks like any `stat` there. So [a census](held-file-goes-for-a-quota.md) did not ask the holder.

**Fix.** A session that is shown a file is a reader at any level. An object server that has become one answers each census at once.

**Test.** `a_session_that_was_shown_a_file_before_level_3_is_asked`. The object server's answer has none, as it takes an audit at level 2. On real processes a write waited 45 s for its room without that answer, and 0.1 s with it.

**Cost.** An object server that has audited below level 3 is asked until it restarts. If it dies, a census waits for its eviction.
