# After a restore, later object servers took writes on bare mount points

Rank 1. Breaks P13, P70 and P140. Fixed.

**How it showed.** An independent tester of the operator's tools (a model) added four object servers after a backup, restored, and started those four without their disks. The cluster was healthy. Once the disks were mounted, nearly all new files were lost.

**Cause.** The managers [bar a server](bare-object-servers-take-objects.md) whose disk is behind their record. Restored managers have no record of later servers, and took them for new ones.

**Fix.** An object server tells when its host's mark knows of a later disk that has been in a file system. Managers that have no record of such a server bar it, and enter it as down, so that `status` and a vouch can name it. That also covers managers that have gone on from old disks.

**Test.** `later_servers_that_start_without_their_disks_after_a_restore_take_nothing`.

**Cost.** Even one such server needs a vouch if its disk is really lost. The heartbeat has one more optional field, which release 0.4 skips. A host that has lost its mark too still passes for new.
