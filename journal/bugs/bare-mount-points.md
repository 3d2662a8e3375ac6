# Servers that started before their disks were mounted had every object erased

Rank 1. Breaks P13, P69. Fixed.

**How it showed.** Managers and metadata servers ran for 40 s on empty directories. With all disks back, 12 of 12 files were lost.

**Cause.** The empty managers formed a new file system. Only heartbeats compared formations, so an object server that they refused still opened a session, and the new shards called all
its objects dead. Raft's messages crossed too, so the new managers could overwrite an old one that got its disk back.

**Fix.** Every server marks its directory with its formation, and a client keeps that of its first relay. The handshake refuses another. A server that has none serves nobody who has, and judges nothing.
Managers publish their first shards only when every server is heard or gone and none is of another formation, and `shoal status` names those that are.

**Test.** In the simulator, `servers_that_start_before_their_disks_are_mounted_found_no_file_system_beside_the_old`, `a_file_system_that_was_founded_on_bare_mount_points_harms_no_disk_that_returns`,
and the seeds from 6,900,000, which catch the planted bug `mix-formations`.

**Cost.** Two messages of the handshake are 8 bytes longer. Earlier builds ignore those, so this needs no level, but nothing guards a connection to such a build. An object server on an empty disk takes
no object until it has heard from the managers. A new file system waits for its object servers too, and one that holds an earlier formation stops it until it is emptied.
Object servers that lack their disks, while the others have theirs, were [another bug](bare-object-servers-take-objects.md).
