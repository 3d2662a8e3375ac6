# Object servers without their disks took new objects, which the disks then hid

Rank 1. Breaks P6, P13. Fixed.

**How it showed.** All object servers ran on empty drives while the other roles had their own, and a file was written and synced. With the disks back, it gave `EIO`.
In clusters of three to five object servers, two bare ones were enough in three clusters of four. Old disks did the same.

**Cause.** A bare mount point looks like a new disk. The managers let a known server return on any disk, and it took objects at once.

**Fix.** Each object server writes the managers' clock on its disk, and they log what it reports. One that returns with less has a stand-in. No more stand-ins are let in than every group could lose, counting
owners that are silent. The rest, and those that were in, take nothing until their disks are back or an operator vouches. A server takes no fragment before its first heartbeat is answered, or the managers are found away.

**Test.** In the simulator's `past`: `what_is_saved_while_object_servers_lack_their_disks_is_there_once_they_have_them` and the same with old disks, for one to six servers. Two more stories there show the vouch, and that
every disk can be replaced in turn without one. The seeds from 6,500,000 catch `admit-any-disk`.

**Cost.** To replace more disks at once than a file can lose (and not of one failure domain) takes `shoal server vouch`, even if no file was lost. Four stories of `outages` do so now. A new disk waits while too many other servers are down.
Each object server renames a file and syncs its directory about once a second, and the managers log an entry with about 8 bytes for each of them. With the managers away, a restarted server takes no fragment for 2 s.
Below level 3 only empty disks are caught, and a new leader of the managers does not know which are still catching up. [Not every old disk is caught while the managers are away](old-object-disks-without-managers.md).
