# Deleting must free a full metadata disk

**In force.** But small files' bytes now lie [in the log's files](values.md), whose room a sweep frees. What it says of blobs holds only below level 6.

**The problem.** From the customer's measurements of c160246: with the metadata disks full of small files and half of those deleted, three clusters
of three took no create for 120 s. RocksDB frees a blob only in a compaction, writes start compactions, and a full shard refuses writes. Our collector even waited for
RocksDB to report dead blobs, which it learns of only by compacting. And `df` showed the object servers, which were empty.

| option | verdict |
|---|---|
| Keep small files in the tree, and not in blobs | Not built. Deleted rows need a compaction all the same, and every other compaction would copy the data. |
| One full compaction that copies all live blobs | Not built. It needs room for them all, on a disk that has only its reserve. |
| **While space is short, compact in rounds that fit in what is free** | Built (dc5635c). A round copies the oldest blob files, as many as half the free space holds. The copies are the youngest, so rounds come to every file. |

With that, the same three clusters (400 MB disks, 4,600 files of 60 KB) had made 200 new files 45, 46 and 47 s after the deleting. Unlinked data is kept for 45 s for its readers, so
nearly all of the wait is that.

**A test that could not fail, and the bug behind it.** Our first tests passed with the cure taken out: they went on saving while they waited, and those writes started
compactions. Once they waited in silence, a disk full of *names* stayed full, five times in five, **with** the cure. A small file of tombstones covers much
of the level below, and RocksDB cannot compact less than one file. That compaction ran out of space, and was refused ever after. Limiting compactions only while space was
short came too late, as the file had been written by then. Now every compaction, and the level that level 0 goes into, is limited to three memtables, where they were 25 and 8.
What that costs under a lasting load has not been measured.

**Left open.** RocksDB copies blob files only by age, and each round rewrites the tree. On a large disk whose deleted files are all young and scattered, many rounds pass before they are reached.
That was not measured.

**`df`.** A server that is short of space reports none free, since the rest is for deleting. `statfs` counts inodes on the metadata disks, so `df -i` tells which kind is full. It also shows no
bytes available while any shard is full, because plain `df` is what people run.
