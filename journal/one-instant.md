# A read or a `stat` shows one instant

**In force.** Reads through a read-only descriptor need level 6. So does a `stat` beside its own client's writes.

**The problem.** Two nodes took turns to add records, and a follower [read zeros for the earlier one](bugs/follower-reads-zeros.md). A `stat` told a size that the file never had.
Writers commit in any order, so a version of a file can have a write and lack one that returned before it. Only the version that the shard finds after its recalls is a state of the file.
The client treated that version as a lower bound: it fetched the extents of the latest one, and added its latest writes. [An earlier cure](bugs/read-skips-earlier-write.md) had seen this, but only for reads through a writable descriptor.

Now every read, seek and `stat` checks whether a later version or a later write of its own client has overtaken the answer. The options were for what it does then. Only the chosen one was built.

| option | |
|---|---|
| Commit writes in the order of their returns | Every version would be a state. But each rank's close would have all other ranks commit, and wait for a silent one. |
| Ask again until nothing overtakes the answer | It needs no new format. But one busy writer anywhere in the file starves the reader. |
| Take the write lock, as a writable descriptor does | A reader has no right to it, and would wait 30 s for a silent writer, where 1.5 s are promised. |
| Send the extents with every answer | That answer is shared at the relays, and asked for without a capability. |
| **Ask for the file at rest** | Chosen. The shard recalls those bytes from every session, the asker's too, and answers with attributes and extents in one turn. The client adds nothing to that answer, so nothing can overtake it. |

A `stat` on a client that has no writes to add simply shows the first answer. A writable descriptor still takes the lock, as it may be within a long write that a recall would wait for.

**Cost.** None for a call that is not overtaken. Otherwise one more request, and a read is made twice.

**The judge had allowed it.** It held a call only to the writes that had returned before the call began. It now also demands those that had returned before any write that the call shows.

**What is not one instant.**

- A call that skips a silent writer lacks that writer's bytes, and may show later ones.
- [Pages of a mapping, and those of a splice on a node that writes the file](bugs/pages-show-a-hole-before-a-record.md), show the latest known version.
- A seek over several segments looks at each in turn.
- A read whose extents take over 16 MiB does not fit in the answer. It shows the latest version.
- An overtaken `stat` waits only 0.25 s for a long write of its own client, which may be waiting for that `stat`. It then adds its client's writes as they are.
