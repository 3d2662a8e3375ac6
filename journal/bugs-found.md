# Bugs planted, and bugs found

**A record, and no decision.** It is of an earlier release.

Two lists: the bugs that we planted to see whether the [checks](../testing/README.md) can fail, and the real ones that were found up to
80c1e88. Later ones are told with their cures: [write locks](write-locks.md), [their check](model-check.md), [eviction](eviction.md), [extents](extents.md),
[outages](outages.md), [frames](frames.md), [divergence](divergence.md), [full disks](full-metadata.md), [local users](local-users.md),
[old kernels](old-kernels.md), [partial faults](partial-faults.md) and [a second reading](second-reading.md).

## Bugs planted

`testing/sim/bugs/plant DIR [COMMAND...]` plants each of these in a copy and runs a check, such as
`sh -c 'target/debug/shoal-check contention --dir $(mktemp -d)'`. These runs were on earlier commits.

| planted bug | `shoal-check` | simulator |
|---|---|---|
| no recall of conflicting locks | caught by `contention` in 16 s | caught |
| reading past a prepared change | caught by 60 faults | caught |
| forgetting a stored reply | caught by 34 faults | caught |
| voting straight after a restart | caught by 60 faults | caught |
| collecting without the fence | caught by 7 faults | caught |
| a commit after each write | caught by `stuck-holder` | cannot see it |
| no wait for the last leader's leases | caught by `stale-caches`; missed by 60 faults | caught |
| answering without the leader's lease | caught by `stale-caches`; missed by 60 faults | caught |
| acknowledging before the sync | needs a power loss; with the log's sync taken out of a7777a5, one loss of all metadata servers broke six promises | caught |
| no recall of a lock on subdirectories | caught by `stale-caches` | caught |
| a truncation that leaves the bytes | caught by 4 faults, `--wide` | caught |
| an unlock that does not commit | caught by 4 faults, `--wide`, before there were write locks | caught by the seeds from 4,500,000 |
| a shard keeps a member that is gone | caught by `attrition` | not tried |
| leads are not evened out | caught by `attrition` | not tried |
| an heir only pretends to rebuild | caught by `attrition`: 5 objects lost with the second server | missed by 600 seeds |
| a compaction over later writes | caught by `shared-files` | not tried |
| no report of open files | caught by `shared-files` | not tried |
| a full table grants a lock, and forgets it | caught by `scarce-locks` | caught by seed 2,000,000 |
| a `chmod` reaches only a directory's home | caught by `system-calls`, with no fault | not tried |
| a client gives back a lock that it still trusts | caught in the record of `scarce-locks` | caught by the seeds from 2,000,000 |
| a split that does not wait for logged creates | not tried | caught by the main job |
| a queued commit that is never let in | not tried | caught by the main job |
| a write lock that is not called back | caught by `overlapping-writes`, with no fault | caught by the seeds from 4,000,000 |
| a late commit laid on top | caught by 2 faults of `overlapping-writes` | caught by the seeds from 4,000,000 |
| a new leader forgets a writer | caught by 3 faults of `overlapping-writes` | caught by the seeds from 4,000,000 |

`system-calls` also caught an unlock that does not commit, and `ESTALE` from removed directories.
`live-writers` needed no planted bug. On 505ed55, before the cures for missed writers, 2,379 of its 54,196 looks were wrong.
Nor did `shared-files`: with the client of 5ac654a, no order explained 138 of its 434 files of many threads.

## Bugs found

All of these are fixed, unless a line says otherwise. Only those marked so could lose data that had been acknowledged; for the one
run of real processes that did, with two bad disks in a group, see [the runs](fault-runs.md#earlier-failures).

| bug | found by |
|---|---|
| **Lost data.** A member that had been removed helped to elect one who had missed the move: beside one old disk, after a true vouch, when former members had been emptied, or when that one had led for a moment in mid-move ([journal](rejoin.md#those-who-have-left)). | simulator; review; a search of one group |
| **Wrong answer.** A reader missed a live writer's bytes: if their commit was under way at a handover; if they were written under a new leader while the old one's leases ran; and, with no fault, if the writer lost its lock twice running, or a second reader cached the inode during a recall ([journal](locks.md#judged-at-last)). | `check live-writers` |
| **Wrong answer.** A reader missed a writer that had been slow for half a second, had just woken, or needed over a second to commit or close ([journal](locks.md#ask-first)). | `make test` on a starved machine |
| **Wrong answer.** A `stat` whose answer was slow could give an old mode with a newer size. Some [corners remain](fault-runs.md#what-those-checks-did-not-cover) ([journal](client-cache.md#a-stat-that-is-overtaken)). | simulator |
| **Wrong answer.** A read beside another thread's write at the end of the file could find zeros there. | `check live-writers` |
| **Wrong answer.** A `stat` or `open` could miss what another thread of its own mount had written, if that thread's commit overtook it. | a stress of one mount's threads |
| **Lost data.** A `write` was undone if another thread stored into its page through a mapping. An asynchronous append of over 1 MiB was scrambled ([journal](mount.md#threads-mappings-and-the-kernel)). | a stress of one mount's threads; review |
| **Lost data.** A `write` and its `fsync` succeeded, and left nothing, if an eviction overtook the write and another thread used the descriptor first. | review |
| **Wrong answer.** Beside a truncation, a write could be seen before the cut and outlive it, a read could mix bytes from before and after, and a `stat` could tell the size from before. `O_TRUNC` left the kernel with a wrong size. | `check shared-files`; review |
| **Wrong answer.** A user's write left the setuid bit if root had the file open on that mount, and `fs.protected_hardlinks` did not hold. An owner was refused `O_NOATIME` on a directory, and under `-o dev` the kernel could judge by a made-up mode ([journal](mount.md#what-the-kernel-does-between-two-requests)). | review |
| **Wrong answer.** `chmod`, `chdir`, `access` and others gave `ESTALE` on a directory that another client removed, or that had lent its name to a file. One that was moved during an `rmdir`, or a `rename` over it, could stay dead on that mount. `F_OFD_SETLK` failed just after its holder's `close`. | a stress of mounts; review |
| **Wrong answer.** A `stat` missed a live writer whose relay died silently just as another server handed a shard over ([journal](locks.md#a-writer-in-arrears)). | review; simulator |
| A call never gave up while no metadata server could be reached, so a program on a mount that was cut off hung for good ([journal](connections.md)). | following the guide |
| **Wrong answer.** With no fault at all, `stat` missed a live writer's unflushed bytes if several of its files were asked for in quick succession. It also did after a shard's thread had been starved ([journal](locks.md#a-writer-in-arrears)). | review |
| **Wrong answer.** Just after a failover, `stat` missed a live writer's unflushed bytes. It also did while the writer was finding its way round a silent server ([journal](locks.md#whose-silence-is-it)). | by hand |
| 19,200 sessions that opened at once swamped small managers, which held elections and evicted thousands. The first cure took up to 52 s to open a session, or failed, while three of four metadata servers were cut off from the managers ([journal](deputies.md)). | a full-scale run; `check rush`; by hand |
| A server whose cores were crowded lost its shards, and a client its session, as heartbeats waited for busy threads and their locks ([journal](starving.md)). | a full-scale run |
| A server aborted when its own log could not be written. | a disk that filled by accident |
| **Could lose data.** A metadata server or manager that was killed on a full disk, or soon after, took its log for damaged and started empty ([journal](one-disk.md#bugs-found)). | review |
| **Wrong answer.** Two clients were both told that they had renamed one file: the kernel, finding one inode under both names, succeeds by itself. The first fix left 8 cases in a million calls. | `check faults` |
| **Wrong answer.** After close, open and `flock`, the old file's late release ended the new lock, and two clients held it. | review, and `check faults` |
| `ESTALE` reached programs when another client moved or removed a directory. | `check contention`, `check faults` |
| A listing on a mount failed with `ESTALE` at any change of leader; after the first fix, one of over 65,000 names still did. | `check faults` |
| **Wrong answer.** A reader saw its own client's unflushed append at a guessed offset, and so twice. | `check contention --preload` |
| **Wrong answer.** In a storm a live writer's commit was held back past its lease, so another client's `stat` missed its writes; and later again, while its objects waited in line for a [pass](crowds.md). | review |
| A transfer that waited for dead servers kept its pass, and held up all of its client's others for up to 120 s. | review |
| **Wrong answer.** A `chmod` that took effect returned `ESTALE`, if its split directory was removed just after. | simulator |
| **Lost data.** A server started on a disk of the earlier format set it aside and began empty, instead of refusing it. | review |
| What a truncation's compaction stored in vain, in a failed put or a lost race, stayed until its session ended or wrote the file again: it abandoned nothing, to spare the writes beside it. Now it commits those, and then abandons. Abandoning without that commit fails their `close` with `ESTALE`. | simulator, seed 4,001,080 at 559cec4 |
| So could what a compaction stored in vain while it made room for a commit. Mended from the code; no test shows it. | reading, after that seed |
| A `close` could fail with `ESTALE`, and drop its writes, if the file's last opening was still compacting it. | [review](review.md#a-second-reading) |
| A reader of an overwritten file could wait 65 s for a dead server that had the old bytes. | review |
| With all managers down, writes and reads of objects could wait for a map until they returned. | `check faults --wide` |
| A metadata server whose disk filled while it installed a snapshot never recovered. | `check faults --wide` |
| A client that had once lost two relays in a row took up to 7.2 s, for ever after, to give up a dead one. | timing silent deaths |
| Borrowing a table could start over again and again; a borrower gave up its log too readily. | [review](damage.md) |
| `ENOSPC` with empty disks, when many clients committed tiny interleaved records at once. | [review](review.md) |
| A shard that had just been added refused to split a directory by hand, with `ESTALE`. | simulator |
| A write gave up after 55 s, inside the 60 s that a failover may take. | simulator |
| An evicted client with a write to flush hung for two minutes. | simulator |
| Rejoining could deadlock when the leader's disk was the old one. | seeded search of one group |
| A leader that was elected with its own removal in its log panicked. | seeded search of one group |
| A damaged manifest sent RocksDB round an endless loop. | damaging real files |
| Servers added for dead ones widened placement groups, which could then not be refilled. | a repair test |
| A spare started within 3 s of a death left a new shard unborn for ever. | following the guide |
| An unflushed write did not move its own client's times. Two holders of a shared `flock` could wait for each other for ever. | pjdfstest; a lock test |
| A leader dropped replies once 16 MiB waited for one relay, and their clients sat out a timer. Mended from the code; the run was not repeated. | a read-back of 15 s on 8 servers |
| Closed sessions were counted as evicted. | a run of 19,200 clients |
| A log entry could outgrow a frame and stop its shard; scattered commits took quadratic time; [and six more](review.md). | review |
| A metadata server cut off from the managers alone kept dead clients' locks from being freed. | review |
| A reply could go to a relay that its client had left, which stalled it for up to 15 s. | review |
| A full cluster gave `EIO` instead of `ENOSPC`; the widest stripes could not be written with a server down; partly overwritten objects kept their space. | [review and tests](data-path.md) |
