# The leads that came with the first bugs

**A record, and no decision.** It is of an earlier release.

The reviews of ff69997 also listed things that were only read, or seen once. This is what became of each. Those that were no bug have their evidence under [No bugs](leads.md#no-bugs).

| lead | outcome |
|---|---|
| Calls wait with one metadata server gone and two restarted | No bug |
| A stall of 15.3 s under losses of power | No bug, though its cause is not proven |
| A small metadata disk stays short of space with almost nothing on it | Two bugs fit that: [deleted-rows-keep-their-room](bugs/deleted-rows-keep-their-room.md), [table-stays-stopped](bugs/table-stays-stopped.md) |
| `shoal status` does not name a client's bad link | No bug |
| `drain --wait` waits for ever | [drain-waits-for-ever](bugs/drain-waits-for-ever.md) |
| A very long `status --wait` panics | [long-wait-panics](bugs/long-wait-panics.md) |
| A bad table and its copy outvote the third | [copied-table-outvotes](bugs/copied-table-outvotes.md) |
| A late change is barred only for the next holder's node | [late-change-beside-a-third-node](bugs/late-change-beside-a-third-node.md) |
| A new shard overshoots a quota | [new-shard-has-no-limits](bugs/new-shard-has-no-limits.md) |
| Snapshots have no bound in bytes | [pins-keep-memory](bugs/pins-keep-memory.md) |
| Memory still rose after an hour | No bug |
| A batch of 2 GiB passes for damage | Fixed with [slow-read-discards-log](bugs/slow-read-discards-log.md) |
| With no descriptor left, servers panic | Narrowed with [table-files-outgrow-the-limit](bugs/table-files-outgrow-the-limit.md), and a known issue |
| A lost table beside an old disk waits for good | [last-table-waits-for-good](bugs/last-table-waits-for-good.md) |
| `fsync` leaves another mount's writes | [fsync-leaves-other-mounts-writes](bugs/fsync-leaves-other-mounts-writes.md) |
| io_uring's close of a registered descriptor flushes nothing | No bug |
| A reader passes over a writer whose relay has died | [reader-passes-a-live-writer](bugs/reader-passes-a-live-writer.md) |
| An `open` beside a close keeps the older version | [open-keeps-an-older-version](bugs/open-keeps-an-older-version.md) |
| Two overlapping writes of 4 MiB mix | [large-write-in-part](bugs/large-write-in-part.md) |
| `RWF_NOAPPEND` appends | [append-by-flag](bugs/append-by-flag.md) |
| A lock on a directory holds on one node | [directory-locks-are-local](bugs/directory-locks-are-local.md) |
| `link` misses a source that is being replaced | [link-misses-a-replaced-source](bugs/link-misses-a-replaced-source.md) |
| Setuid outlives an empty `chown`, and a write after `seteuid` | [setuid-outlives-a-change](bugs/setuid-outlives-a-change.md) |
| Preloaded, a child of `vfork` leaks descriptors, and an `open` takes 9 KB of a signal stack | [preloaded-open-in-handler](bugs/preloaded-open-in-handler.md) |
| Preloaded, `open(dir, O_CREAT)` gives `EACCES` for `EISDIR` | [preloaded-create-hides-a-directory](bugs/preloaded-create-hides-a-directory.md) |
| The guide's `maintain oss4` names nothing, and `resume DOMAIN` ends drains | [resume-ends-drains](bugs/resume-ends-drains.md) |
