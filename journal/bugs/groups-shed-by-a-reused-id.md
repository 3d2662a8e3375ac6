# A user could shed a group on the preload socket

Rank 2. Breaks P50. Fixed.

**How it showed.** A connection outlived its thread. The user's next process with that id had no groups for the daemon, and
unlinked a file in a directory that bars one of them.

**Cause.** The daemon remembered "no groups" for a thread that it could not find.

**Fix.** Nothing is remembered of such a thread. The socket goes by nothing that is remembered, and a connection ends with its
thread.

**Test.** `a_connection_ends_with_the_thread_that_was_vouched_for`.

**Cost.** As for [root without capabilities](root-without-capabilities.md).
