# Object servers without their disks take new objects, which the disks then hide

Rank 1. Breaks P6, P13. Open.

**How it showed.** It was found by reading, and then staged in the simulator. All object servers ran on empty drives while the other roles had their own, and a file was written and synced.
With the disks back, it gave `EIO`. Older files were right, and the status said that fragments could not be rebuilt. With the spare drives in again, it could be read.
In clusters of three to five object servers, one bare server did no harm. Two were enough in three clusters of four.

**Cause.** A bare mount point looks like a new disk. The managers let a known server return on one, and it takes objects at once. Nothing carries them over to the disk that is mounted later.

**Fix.** None was tried. The managers could keep empty servers out, when more return so than an object can lose, until an operator vouches.

**Test.** The simulator's `what_is_saved_while_every_object_server_lacks_its_disk_is_there_once_they_have_them` is expected to fail.

**Cost.** None.
