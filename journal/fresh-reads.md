# Fresh reads

**In force.** From level 6 a read that is overtaken also [asks for the file at rest](one-instant.md).

A descriptor that was open only to read [never saw new bytes](bugs/reader-never-sees-more.md). It must see all that was synced before each read, and a file that nobody writes must cost no request.

| option | a flushed HDF5 or netCDF record shows | cost beside a writer | a silent writer costs | tried |
|---|---|---|---|---|
| Go by commits, and ask no writer | after up to 30 s | a request for each read | nothing | 27ed0159; it remains below level 4 |
| Make a `stat` before each read | at once | every writer commits, and loses all its locks, at each read | 1.5 s | no |
| Read as a writer's descriptor does | at once | a request; only writers of those bytes commit | 30 s, which breaks P48 | no |
| **Ask as a `stat` does, for the read's bytes alone** | at once | the same | 1.5 s | 6abfb5bb, chosen |

The first keeps the promise as written. It was a wrong guess that it would serve the programs: a writer's `H5Dflush` and `nc_sync` need not call `fsync`, so their readers would wait for the writer's periodic commit.

The question is an `Intent`, and no new kind of query. So it is shared among a node's ranks and at the relays, and it names the writers that its client has found silent. Without those names, reading a dead job's files would cost 1.5 s on each shard.

The price falls on a writer whose newest bytes are being followed: each such read has it commit, and ask for its lock again. `tail -f` has always cost that, by its `fstat`.

An independent check had up to 16 followers on two mounts read one appender's log, through pauses of the writer, of a reader and of each metadata server, through a reader's eviction, and beside a writer of release 0.3 at both levels. None of about 37,000 reads was stale or wrong. A writer that was paused with unflushed bytes in four files, until its eviction, made one of 4,506 reads slow, by 1.8 s.
