# Object servers on old disks took new objects while the managers were away

Rank 2. Breaks P6, P13. Given up. It is fixed for copies from before the managers left.

**How it showed.** All managers were killed, and all object servers restarted on earlier copies of their disks. A file was written and closed. With the latest disks back, it gave `EIO`. That was seen in the simulator and on real processes.

**Cause.** [Only the managers knew](bare-object-servers-take-objects.md) how far each disk had come, and a server must serve without them (P65).

**Fix.** The managers tell the metadata servers each disk's age. While they are away, those tell the object servers. One that has started without the managers takes nothing before it is told, nor if its disk is earlier.
No file is closed without a metadata server, so that wait is not for the managers.

**Given up** for copies that no witness knows to be earlier. Take two histories. In one, the managers leave, and the object servers restart on their own disks. In the other, the managers leave, the disks are copied, and the servers restart on the copies.
Every node sees the same in both, so what P65 demands in the first happens in the second. Whoever is to tell them apart must hear of each write to a disk, and must not have gone back with it.

So it is if the witness knows less than the managers did: it was down when they left, or has gone back too, or has lost its power with them and has only what it saved up to a minute before.
An object server goes by those that it hears. To wait for all would let one dead metadata server stop the writes.

The same holds, with the managers there, for disks that are changed one by one, each after the cluster has become healthy. Those are replacements, and the earlier disks are then the old ones.
If those come back together they are barred, and `shoal status` asks for the latest.

**Test.** The simulator's `object_servers_on_old_disks_take_nothing_even_if_the_managers_are_away`, which used to be expected to fail. It now restarts the metadata servers too.
`object_servers_take_nothing_on_copies_that_were_made_after_the_managers_had_left` is expected to fail.

**Cost.** From level 3. A metadata server gets about 6 bytes for each object server with each answer of the managers, and saves a file `ages` once a minute. Twice a second it calls the object servers that are down, and all of them while the managers are away.
Without the managers, even a single old disk takes nothing, nor does a restarted server that no metadata server reaches.
