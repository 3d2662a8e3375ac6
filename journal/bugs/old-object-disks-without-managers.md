# Object servers on old disks took new objects while the managers were away

Rank 2. Breaks P6, P13. Fixed.

**How it showed.** All managers were killed, and all object servers restarted on earlier copies of their disks. A file was written and closed. With the latest disks back, it gave `EIO`. That was seen in the simulator and on real processes.

**Cause.** [Only the managers knew](bare-object-servers-take-objects.md) how far each disk had come, and a server must serve without them (P65).

**Fix.** The managers tell the metadata servers each disk's age. While they are away, those tell the object servers. One that has started without the managers takes nothing before it is told, nor if its disk is earlier.
No file is closed without a metadata server, so that wait is not for the managers.

That left copies which no witness knows to be earlier. [The host's mark](../host-marks.md) tells those: a disk that lacks a batch, or whose files are copies, takes nothing without the managers.

Disks that are changed one by one, each after the cluster has become healthy, are replacements. If the earlier disks then come back together they are barred, and `shoal status` asks for the latest.

**Test.** The simulator's `object_servers_on_old_disks_take_nothing_even_if_the_managers_are_away`, which used to be expected to fail. It now restarts the metadata servers too.
`object_servers_take_nothing_on_copies_that_were_made_after_the_managers_had_left` and `object_servers_are_barred_on_snapshots_that_lack_only_the_last_moment` test the marks.

**Cost.** The marks take one write to the cache for each batch. A metadata server gets about 6 bytes for each object server with each answer of the managers, and saves a file `ages` once a minute. Twice a second it calls the object servers that are down, and all of them while the managers are away.
Without the managers, even a single old disk takes nothing, nor does a restarted server that no metadata server reaches.
