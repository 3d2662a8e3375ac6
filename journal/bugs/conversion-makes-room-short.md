# The switch to level 6 can make a metadata disk short of room

Rank 4. Open. It loses nothing, and ends by itself.

**How it shows.** Three servers had disks of 1,000 MiB, with 536 MiB of small files from release 0.5, and about 240 MiB free. In both runs the disks were short of room for moments during [the conversion](../../docs/design/values.md#from-level-5), which took a minute. In one of them a create of 80 gave `ENOSPC`.

**Cause.** Each step copies blobs, and a compaction then frees the old ones. The step takes a quarter of the free space, and the compaction half, with no regard for the reserve. So this takes a disk with under about 512 MiB free.
A snapshot keeps the old blobs, while the steps go on. So a backup that lasts through the conversion can bring a disk there that is over half full, until the backup ends.

**Tried.** Steps and compactions were held to half of the room above the reserve. One create of 130 still failed. Beside repeated listings the conversion then stood still for over two minutes, so that was taken out.

**Test.** `the_conversion_under_a_snapshot_leaves_the_disk_room`, an expected failure.
