# The switch to level 6 can make a metadata disk short of room

Rank 4. Fixed in 0.6, and in no release. It lost nothing, and ended by itself.

**How it shows.** Three servers had disks of 1,000 MiB, with 536 MiB of small files from release 0.5, and about 240 MiB free. In both runs the disks were short of room for moments during [the conversion](../../docs/design/values.md#from-level-5), which took a minute. In one of them a create of 80 gave `ENOSPC`.

**Cause.** Each step copies blobs, and a compaction then frees the old ones. The step takes a quarter of the free space, and the compaction half, with no regard for the reserve. So this takes a disk with under about 512 MiB free.
A snapshot keeps the old blobs, while the steps go on. So a backup that lasts through the conversion can bring a disk there that is over half full, until the backup ends.

**Tried.** Steps and compactions were held to half of the room above the reserve. One create of 130 still failed. Beside repeated listings the conversion then stood still for over two minutes, so that was taken out.

Steps of half the spare room, with no wait for snapshots, never made the disk short. But under a backup they took all of that room, and left none for the compaction that would give it back.
With that wait, one run of two still stalled: the compaction copied live blobs into the tree, whose next compaction needed the spare room.

**Fix.** A step takes half of what the disk can spare beside the reserve and a compaction of the tree. Its compaction, and the next step, wait until no snapshot is older than the step. Live blobs are copied into new blob files until all have moved, so the tree stays small.

**Cost.** A disk with too little to spare keeps its blobs until it has more. One with little takes many steps, and each may copy all the blobs that are left.

**Test.** `the_conversion_leaves_the_disk_room_under_a_backup_and_ends_after_it`, which was an expected failure.
