# A file's times changed at its commit

Rank 2. Breaks P79. Fixed for writes. Open for stores into mappings, and for the order of two files.

**How it showed.** The independent check of [an earlier fix](close-moves-mtime.md), by a model, found it. `tar` said "file changed as we read it" when its own node's earlier writes were committed as it read.

**Cause.** Until the commit, a `stat` showed the write by the node's own clock. The shard then dated it by another, and gave the change time that of the commit.

**Fix.** A `stat` on a mount, preloaded or not, first commits the node's writes to the file, as on NFS. A `stat` on another node always did. If that commit fails, the file's descriptors report it, and the `stat` does not.
`SEEK_END` shows no times, and commits nothing. Nor does the Rust library's `stat`, which has `Client::settle_times` for that.

**What is left.** Neither cure was built.
- A store moves the times when it is written back. A write-back takes the write lock, so a `stat` that forced it would wait 30 s for a dead writer, where 1.5 s are promised.
- Two files that are written back to back, and committed afterwards, can get their times in the other order. Each is late by its own commit's way to its shard, and shards have different clocks. Only a commit of the first before the write to the second would order them.

**Test.** `a_close_changes_none_of_the_times_that_a_stat_has_shown`. The expected failure is `an_msync_changes_none_of_the_times_that_a_stat_has_shown`.

**Cost.** A commit for each `stat` or `fstat` that follows a write, with its wait for the servers. Outside the daemon's namespace of process ids, a check of permissions looks like a `stat`, and commits too.
