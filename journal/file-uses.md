# A shard logs who maps or runs a file

**In force.**

**The problem.** Four bugs had one cause: a shard did not reliably know who had a file's pages.
Three lost a store into an old page ([a paused mount](bugs/store-equal-to-an-old-page.md), [a paused server](bugs/paused-server-loses-a-store.md),
[a file that is mapped again](bugs/remapped-file-misses-writes.md)), and one [killed a running job](bugs/running-program-is-overwritten.md).

**The design.** A *use* is a row of the shard's store: a file, a session and a mode, `Map` or `Run`. It lasts until the session ends it or is fenced.
A writer waits for each mapper's acknowledgement, and is refused while there is a runner. On a client, all holds of a file in one mode share one use.

## The options

| question | option | outcome |
|---|---|---|
| How does a new leader learn of mappers? | Listen for longer | With 2 s of listening and 36 s of waiting, a server's pause of 4 s still lost stores (the study's trial). No time is long enough for a paused mapper. |
| | **Log them** | Two records for each mapping. To open, map, touch and close a file took 3.9 ms, and 1.6 to 2.0 ms before. |
| When does a mapping's use end? | Up to 0.5 s after the unmapping | The first form. That cycle took 1.9 ms, as mappings shared a use. But a node that died just then held writers up for 30 s. |
| | **At once** | Each new mapping waits for a sync. |
| What orders a use's end and the next beginning? | Send no end while a new mapping exists | The study's trial held, but an end that is already on the wire can still come late. |
| | A counter of the client's in each request | Not built. Every node's request would differ, so relays could not merge a job's start. |
| | **The request's own sequence number** | Nothing new travels. Equal requests ride together, and 20,000 starts log under 100 KB. |
| When does a run's use end? | At the exit | Not built. Every run would cost what a first run does: 11.7 ms in place of 7.2. |
| | Only when a writer asks | Not built. A dead node would then refuse for 30 s every program that it had ever run. |
| | **A second after the last exit, or when a writer asks** | A repeated run sends nothing: 4.1 ms, and 3.9 before. |
| What does a writer get from a silent runner? | A wait until the eviction | Not built. It is exact, but one stuck node would hold an `open` for 30 s. |
| | **`ETXTBSY` after 1.5 s** | A program that exited in the node's last second, or during its silence, counts as running until the eviction. |
| Is an open to write logged too? | Yes | Not built. It would add a sync to each such open. |
| | **No** | A program can start beside a descriptor that has not written yet. That descriptor's writes then give `ETXTBSY`. |

The times are medians, of dev builds of this code and of release 0.3, on a busy machine whose load varied between runs.

**Why the shard asks twice.** The kernel sends `RELEASE` in the background, so `make` can be relinking before the runner's daemon has heard of the exit.
A rival that says "still in use" is therefore asked again after 250 ms, and its use ends as soon as `RELEASE` comes. So a refusal takes 258 ms, and an open just after an exit 2.8 ms (0.9 before).
A daemon that answers the shard while it leaves a `RELEASE` unread for 250 ms would refuse wrongly. None of 300 such opens was refused, at a load of 95 on 32 cores.

**Left.** A shard still learns of open files from reports, the census, purge watches and the hint of openers. A use for each plain open would put a sync into every read-only open, so those stay.
Mounts of release 0.3, and all mounts at level 3, keep the unlogged protocol and its bugs.

## An independent check

It found two bugs, both fixed: [a deadlock of three mappers](bugs/resizing-mappers-deadlock.md), in one of nine mixes of calls on a mapped file,
and [stores that a start discarded](bugs/start-discards-a-mappers-stores.md), among 18 cases that were compared with ext4 on one mount and on two.
No call failed in 1,331 rounds of rewriting and running a program while two daemons shared one core with six busy loops, or in 240 starts on eight mounts.
`execve` worked on `ro` and `kernel_cache` mounts, across a restart of all metadata servers, and just after their disks were filled.
