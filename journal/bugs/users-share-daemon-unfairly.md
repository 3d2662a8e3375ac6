# A mount's cache and time are not shared out among its users

Rank 4. Open as [a stated limit](../../docs/reference/limits.md#each-user-of-a-mount). The author of [the limits for each user](../local-users.md) (a model) found it by reading.

**What is promised.** P53 says that a busy user makes no other's call fail. It promises no share of the cache or of the daemon's time.

**Trial.** On a real mount, one user ran 256 threads in four Python processes, which created files and looked up absent names in one directory, and appended up to 800 MiB. Another user wrote, read, listed and removed a file of 100 kB over and over, for 20 s.
None of that user's calls failed. In the one run, that user made 1,841 rounds, against 2,143 alone, and the slowest took 0.07 s, against 0.04 s. The trial did not aim to fill the cache.

**Fix.** None was tried.

**Test.** None, since the effect is only a time.
