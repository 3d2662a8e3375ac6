# A replaced daemon's death slowed every page fault for minutes

Rank 3. Breaks P44 and P7, and widened a gap in P46. Fixed. Found by an independent tester of the newest fixes (a model). No release had it: it came with [the judging of handles at such a death](replaced-mount-takes-a-holders-stores.md).

**How it showed.** A replaced daemon was killed with a lock held, while a stranger had 5,000 files open `O_RDWR` on the new mount. Another stranger's page faults went from 0.02 ms to about 300 ms, for 142 s. A former holder that stored and closed its lock's file 31 s after the death had not been judged yet, and overwrote its successor's counter.

**Cause.** Each handle was judged by itself, with a look through all descriptors of its opener and of each holder. That is quadratic. Until the last was judged, each fetch and write-back searched the whole node for former holders.

**Fix.** Handles are judged together, after an eviction too. Each holder's files are listed once, and each opener is asked once. The holders come first, so their files do not wait behind a stranger's. A file with no handle that can store needs no search.

Fetches could instead wait for the one judging of all handles. That was not tried: the judging reads each opener's mappings, which can wait for that opener's page fault.

**Test.** `the_looks_do_not_grow_with_the_handles_and_a_holders_file_is_judged_first` counts 4 looks for 5,000 handles. It tests the new function, so it cannot run on the old code; with a look at the opener for each handle put back, it counts 5,001 and fails. In one run of the tester's script, faults took 0.02 to 0.08 ms after the death, and the former holder got `EIO`.

**Cost.** None is new. A fetch or write-back still searches the node while the judging lasts. That takes a look for each living thread that has opened such a handle, also where threads share their descriptors.
