# A node took a live directory for removed

Rank 2. Breaks P2, P22. Fixed.

**How it showed.** While other mounts kept exchanging a name that this one tried to `rmdir`, a fifth of the directories that it
held refused every create.

**Cause.** The kernel marks dead the directory that it has looked up. The daemon had the shard check that it was the same one, but
not on the kernel's second try.

**Fix.** On the second try the kernel is shown an alias that no other call can find, so only that is marked. No new error is
needed.

**Test.** `a_directory_that_is_snatched_from_both_tries_of_an_rmdir_lives_on`.

**Cost.** None.
