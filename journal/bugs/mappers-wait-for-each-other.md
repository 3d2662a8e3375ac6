# Mounts that map each other's files wait for each other

Rank 3. Breaks P48. Open.

**How it showed.** Each of three mounts wrote 4 MiB again and again, out of a mapping of the file that the next was writing. One write of each took over 10 s. Before the cure of [sendfile-misses-writes](sendfile-misses-writes.md), none of 3,104 took a second.
And of 300 calls of `fallocate` by three mounts that had the file mapped, 9 took about a second. The first write to a file that a paused mount had mapped took 2.1 s.

**Cause.** From reading. A long write keeps its lock while the kernel fetches the source of its next piece, and that fetch waits for the other mount's long write. After 10 s both count as ended, and may be seen in part.
Pages that had been touched used to stay, and now go at each foreign write. A kernel takes no new size during its own `fallocate`, so two that both lack a third's size wait out the lease. A paused mount is waited for twice: for its cache lock, and for its pages.

**Fix.** None yet. A long write could touch its whole source before it takes its lock.

**Test.** `mounts_that_write_out_of_mappings_of_each_others_files_do_not_wait_for_each_other` is expected to fail.

**Cost.** None.
