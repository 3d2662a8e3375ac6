# A file's times changed at its commit

Rank 2. Breaks P79. Fixed. The order of two files needs level 6. What stores into mappings do is no bug.

**How it showed.** The independent check of [an earlier fix](close-moves-mtime.md), by a model, found it. `tar` said "file changed as we read it" when its own node's earlier writes were committed as it read.

**Cause.** Until the commit, a `stat` showed the write by the node's own clock. The shard then dated it by another, and gave the change time that of the commit.

**Fix.** A `stat` on a mount, preloaded or not, first commits the node's writes to the file, as on NFS. A `stat` on another node always did. If that commit fails, the file's descriptors report it, and the `stat` does not.
`SEEK_END` shows no times, and commits nothing. Nor does the Rust library's `stat`, which has `Client::settle_times` for that.

**Two files** that were written back to back, and committed afterwards, could get their times in the other order. Each was late by its own commit's way to its shard. A client now [dates each write as it is made](../dating-writes.md).

**A store** moves the times when it is written back. POSIX allows any time between the store and the next `msync`. A write-back takes the write lock, so a `stat` that forced it would wait 30 s for a dead writer, where 1.5 s are promised.

**Test.** `a_close_changes_none_of_the_times_that_a_stat_has_shown`, `a_store_has_moved_the_times_for_good_once_its_msync_returns`, `one_programs_files_on_two_shards_are_dated_in_the_order_of_their_writes` and `two_clients_files_are_dated_in_the_order_of_their_writes`. The last two failed without the fix.

**Cost.** A commit for each `stat` or `fstat` that follows a write, with its wait for the servers. Outside the daemon's namespace of process ids, a check of permissions looks like a `stat`, and commits too.
