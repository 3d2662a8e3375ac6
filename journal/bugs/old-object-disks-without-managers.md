# Object servers on old disks take new objects while the managers are away

Rank 2. Breaks P6, P13. Open.

**How it showed.** In the simulator all managers were killed, and all object servers restarted on earlier copies of their disks. A file was written and closed. With the latest disks back, it gave `EIO`.

**Cause.** [Only the managers know](bare-object-servers-take-objects.md) how far each disk had come, and a server must serve without them (P65). An empty disk does not: it has no formation.

**Fix.** No whole cure is possible beside P65. Take two histories. In one, the managers leave, and the object servers restart on their own disks. In the other, the managers leave, the disks are copied, and the servers restart on the copies.
Every node sees the same in both, so what P65 demands in the first happens in the second. Another witness could catch copies from before the managers left, but not these. That has not been tried.

The same holds, with the managers there, for disks that are changed one by one, each after the cluster has become healthy. Those are replacements, and the earlier disks are then the old ones.
If those come back together they are barred, and `shoal status` asks for the latest.

**Test.** The simulator's `object_servers_on_old_disks_take_nothing_even_if_the_managers_are_away` is expected to fail.

**Cost.** None.
