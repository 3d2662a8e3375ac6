# An evicted crowd's `open` gave `ESTALE` for the file that it had made

Rank 2. Broke P11. Fixed in 0.6, and in no release.

**How it showed.** Two mounts were evicted 35 times while 24 ranks made new names. 140 opens with `O_CREAT` and without `O_EXCL` gave `ESTALE`, and each left its file. Ranks in directories of their own got only `EIO`.

**Cause.** An eviction can take the answer of a create that has applied. The daemon took the inode of an [early create](../creates-side-by-side.md) that had failed for no file, until its handle was released. But the kernel's second try found that very id, and the release comes only after the `open` has returned.
The kernel model releases the first handle before the second try, so the simulator did not show it.

**Fix.** Once the caller has heard of the failure, requests for the inode take their usual way, and the shard says whether there is a file.

**Test.** `an_evicted_crowd_gets_its_files_or_eio`.
