# Level 6, and the end of levels 3 and 4

**In force.** Release 0.6 serves clusters at levels 5 and 6, and mounts of 0.5 and later. It still reads all that earlier levels stored. The design is in [upgrades.md](../docs/design/upgrades.md).

## The problem

Release 0.5 served level 4, and so each of its cures that needed a new format stood beside the path that it replaced. It also kept two modules for messages of level 3, which servers and mounts of 0.4 send until they have a map.
Four known losses of data needed level 4 or a mount of 0.4, and no cure could reach them.

## Options

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| Serve levels 4 to 6 | The four losses stay, and each new cure has three cases. |
| Refuse every disk that is marked below level 5, and delete the old decoders | No disk is ever converted, so a cluster at level 5 still holds rows, entries and objects of levels 1 to 4. A review had proposed to flush the tables and cut the logs at each switch, but that rewrites no row and no object. |
| Restore a backup of level 4, and raise its level in the same step | The decoders could do it. But no test would keep that path honest, as the suite has no build of 0.4. |
| **Write only levels 5 and 6, read all, and refuse the rest with advice** | A backup of level 4 can no longer be restored once the object servers' disks are marked with level 6. |

Nothing stored tells the level of the last backup, so `shoal upgrade` cannot refuse for its sake. The changelog asks for a new backup before the switch, and `shoal backup --verify` names one that is too old.

## What changed

- A shard used to act as level 0 until it had a map. It now logs what level 5 has from its first turn. That is safe because a server opens a disk with an older marker only after the managers have named a served level.
- A server used to name levels 1 and up in its heartbeats, and then refuse the map of an old cluster by itself. It now names levels 5 and 6, so the old managers never take it in.
- The handshake still names the disk's own marker. To name level 5 there looked simpler, but a Raft peer raises its marker to what it is told, so one empty server would have marked the disks of a cluster at level 4.
- Any manager with an old map used to answer that the level is too low, also a follower on an old disk. Now only a confirmed leader does.
- A switch to level 5 that had only begun could be finished by the next release. Now release 0.5 must finish it.

The tests of level 4's stored deletions could no longer get those from a shard. They now replay a log from which the parts of level 5 are taken out.

## From release 0.1 to 0.6

`testing/encodings/upgrade-through-all` took a cluster through debug builds of f17c8d1d, ff69997c, ebdbdef6, a1be90ae, 44b707c5 and this release, with a writer and a reader on the older mount at each step. The machine was busy.

No call failed, and each comparison was exact: 23,556 files after a roll-back from 0.6 to 0.5, 24,909 at level 6 through a mount of 0.5, and 27,989 after a restart of all servers. `fsck` found nothing.
Release 0.6 refused a disk and a backup of level 4, and left the disk as it was. It turned a mount of 0.4 away. That disk of level 4 came back into the cluster at level 6, and caught up.
Two trees of 3,083 names, deleted at levels 4 and 5, came back whole. After the loss of all metadata disks the backup of level 5 was restored: all its 23,556 files were exact, and both trees came back again.

That run, which took 23 minutes, had one gap. The mount of 0.4 had not yet heard of the new pool, so only the files of level 5 were sent to it. The script now waits for the pool, and checks where the bytes are. A second run, with 7a45ecf5 as the last build, had files of both levels in the pool. It passed every step too, and compared 27,957 files after the restart and 23,564 after the restore.
