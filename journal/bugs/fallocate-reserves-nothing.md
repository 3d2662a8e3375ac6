# `fallocate` reserves no space

Rank 3. Breaks no promise, but departs from POSIX. Made loud.

**How it showed.** It succeeded for more bytes than the cluster has. A later write can so give `ENOSPC`.

**Cause.** It only sets the size. Objects are immutable, so each write takes new space, even over old bytes.

**Fix.** It gives `EDQUOT` if the part of its range past the file's end would pass a quota, and `ENOSPC` if that part exceeds the free space that `statfs` tells.
It still reserves nothing, and does not count holes within the file. A true reservation would mean little while each overwrite takes new space. `EOPNOTSUPP` would be worse: glibc then writes a byte into each block, which races with other writers.

**Test.** `fallocate_promises_no_more_space_than_there_is`, and in the simulator `an_allocation_is_refused_only_if_the_growth_would_pass_a_quota`.

**Cost.** A mount whose programs grow files so asks the managers for the free space once in 10 s, and before each refusal. While the managers are away, that call waits 2 s and goes by the last figure.
Under a quota, a growth beyond the shard's allowance takes one query. A refusal takes a `stat` too.
