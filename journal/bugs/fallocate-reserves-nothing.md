# `fallocate` reserves no space

Rank 3. Breaks no promise, but departs from POSIX. Open.

**How it showed.** It succeeded for more bytes than the cluster has. A later write can so give `ENOSPC`.

**Cause.** It only sets the size. Objects are immutable, so each write takes new space, even over old bytes.

**Fix.** None has been tried.

**Test.** Expected to fail: `fallocate_promises_no_more_space_than_there_is`.

**Cost.** None.
