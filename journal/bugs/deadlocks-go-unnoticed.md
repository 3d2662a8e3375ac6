# A deadlock among `fcntl` locks is not detected

Rank 3. Narrows P41. Open.

**How it showed.** Two processes each held a byte and waited for the other's. Neither got `EDEADLK`, as one does on ext4.

**Cause.** Nobody knows who waits for whom across files, which may be on different shards.

**Fix.** None has been tried. POSIX does not require it.

**Test.** Expected to fail: `one_of_two_that_wait_for_each_others_range_is_told_of_the_deadlock`.

**Cost.** None.
