# `fallocate` reserves no space

Rank 3. Breaks no promise, but departs from POSIX. Made loud.

**How it showed.** It succeeded for more bytes than the cluster has. A later write can so give `ENOSPC`.

**Cause.** It only sets the size. Objects are immutable, so each write takes new space, even over old bytes.

**Fix.** It gives `EDQUOT` if the part of its range past the file's end would pass a quota, and `ENOSPC` if that part exceeds the free space that `statfs` tells.
It still reserves nothing, and does not count holes within the file. A true reservation would mean little while each overwrite takes new space. `EOPNOTSUPP` would be worse: glibc then writes a byte into each block, which races with other writers.

**What failed.** The first form asked the managers whenever its figure was 10 s old. An independent review noted that this broke P65: while they were away, an `fallocate` waited 2 s once in 10 s.
Now a growth that fits the last figure passes at once, and the figure is renewed in the background. A refusal is held back for up to 0.1 s for a newer figure, and a figure older than 10 s refuses nothing.
To refuse by an old figure would need no wait at all, but would refuse a user who has just made room.
A second form asked only while the relay vouched for the session. The simulator refuted it: a relay also vouches while all managers are away.

**Test.** `fallocate_promises_no_more_space_than_there_is`, and in the simulator `an_allocation_is_refused_only_if_the_growth_would_pass_a_quota` and `no_allocation_waits_for_managers_that_are_away`.

**Cost.** A mount asks for the free space at its start, once in 10 s while its programs grow files so, and before each refusal. Only the last makes a call wait. With the managers paused, a refusal took 0.21 s for its two checks, where the first form took 4 s.
After a long rest, the first call goes by the old figure, and so may pass though the disks have filled since.
Under a quota, a growth beyond the shard's allowance takes one query. A refusal takes a `stat` too.
