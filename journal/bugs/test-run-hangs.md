# A run of the cluster tests never ended

Rank 4. Breaks P168. The cause was not found.

**How it showed.** CI stopped `make test` after 90 minutes. The tests that usually end last had passed, so most likely one test had hung. The kept output did not name it.

**Cause.** Unknown. All cluster tests shared one process, whose every child inherits the other tests' descriptors and mappings, also those on paused mounts. That is the suspect. A hang of the file system itself is not ruled out.

**Change.** `make test` runs each test in a process of its own, by nextest. A test that hangs is killed and named, and each failure is printed at once. No test is retried.

**Test.** None. The hang has not come again.

**Cost.** `make test` first builds nextest, in about two minutes on 32 cores. The cluster tests took 16 minutes on a loaded machine, against 28 in one process on an idle one (one run each).
