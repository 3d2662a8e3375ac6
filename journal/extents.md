# Storing extents, and bounding the work of cutting them off

**In force.**

## The problem

A segment, the extents of 32 MiB of a file, was one row. Each commit decoded it and wrote it again. From the
customer's measurements of c160246:

- 80,640 ranks that each wrote 4,700 bytes of one file ("slabs") took 58 s. On one machine such a write cost 84 to 175
  times a create, where the limit is 10.
- Truncating a file of a million scattered bytes loaded every segment in one log entry. A bystander waited 2 to 4 s, and
  a metadata server grew by 1,070 MiB.

The stories in `crates/meta/shard/tests/stories/bounds.rs` count what a shard asks of its store. Run on the old code, they
found four more of the kind:

| | before | now, at most |
|---|---|---|
| Bytes read and written by the last of 7,139 commits to a segment | 405,362 | 8,192, for each of them |
| Rows touched in one turn: truncating 60,000 segments | 300,001 | 15,000 |
| punching them out | 299,998 | 15,000 |
| reaping them, with 30,000 sessions that had written | 360,002 | 15,000 |
| a new leader that inherits 60,000 dead objects | 60,005 | 15,000 |
| Logged for 4 KiB of inline bytes that are then refused | all of them | 100 bytes |

The fence that ends a job's sessions also deleted all their replies at once. Each entry now deletes about 4,096.

## Pages, not a row for each extent

A row for each extent is the obvious cure. We did not build it, for three reasons that are arithmetic and not measured. Finding what
an extent overlaps takes a scan, which opens a RocksDB iterator, sorts the overlay and passes the tombstones of earlier compactions.
A commit may have 90,000 extents, and would do that 90,000 times in one entry. And whatever removes extents would touch some
forty times as many rows.

A log of deltas for each segment needs no read at all, but a commit must know what it overwrites, to count each object's
live bytes.

So a segment is a root, and beyond 2 KiB a list of pages, all read by key. A small file is still one row and no scan. In turns with
c160246, the shards' threads took 9.7 and 9.6 s of CPU for three checkpoints of 42,000 files of 4 KiB, against 9.7 and 8.9 s.

The root's list does grow with its segment, by about 4 bytes for each 40 extents. We took that for nothing, and the first version
put the list into a `BTreeSet` for each commit and looked every page up in it. That was the first line of the shard's profile, a fifth of
its time. An edit now tracks only the pages that it has read.

## Hide at once, reclaim later

A truncation must be atomic, and what it cut off must never come back. Three ways to spread its work over entries:

1. **Block the file** until the last step, as ext4 does. Every read, commit and reply then needs a rule for a half-cut file, and
   a program that opens with `O_TRUNC` waits for seconds.
2. **A generation in each key**, with a map from ranges to generations. Old and new rows never meet, but the map never shrinks.
3. **Note the range and the file's version in the inode.** A segment has a version already, so one in that range with an older
   version is dead. A write into a dead segment empties it first, which costs one segment.

We built the third. Truncation, holes and reaping all do just that, then reclaim as far as the entry's budget of 8,192 extents goes.
The leader logs further steps, one at a time. Each moves the start of the noted range, or it would scan the last one's tombstones again.
With a million segments the bystander now waited 0.1 s, and a server grew by 95 MiB.

The price: `st_blocks` falls only as rows are reclaimed. Each step recalls the inode's lock, so that no cache keeps the old count.

Writing this showed that a compaction could name bytes past the end of its file. No client does, but a truncation would not
have looked there, and reaping would never have finished. It is refused.

## Slabs

Storage alone did not reach the limit. 8 metadata and 6 object servers, 2,000 clients, 8,400 slabs against 42,000 creates, release builds.
Other work held the load of the 32 cores at 70 to 125, so only the ratios mean anything, and those roughly.

| | a slab's cost over a create's, each round |
|---|---|
| c160246 | 76, 35, 48 |
| pages; inline bytes refused before they are logged | 15, 13, 13 |
| the same, but 15 MB inline in a segment, so that few objects are made | 15, 31, 31 |
| pages, and group commit | 5.3, 10.8, 9.1 |
| and no compaction that is sure to lose (kept) | 10.1, 5.4, 8.4, 4.4, 9.5, 7.1, 6.0, 8.9 |
| the same with no passes; with no invitations either | 6.7, 5.7, 6.7; 4.6, 6.5, 6.3 |

- **More inline bytes were worse**, though they spare 6,000 connections. We did not trace it; every 256 KiB of them tells a writer to compact. It would also put all the bytes through one log.
- **Group commit.** A client's four or five ranks made three commits in series, each refused once and then an object. The first
  to close had not let the others write. A close now yields once, if the file has other writers on its client.
- **The last 0.2% of the closes took a quarter or more of the time.** They were the writers told to compact, which fetch a
  thousand small objects and then lose the version check to the crowd. A writer now gives up if the segment has changed since its own commit.
- We suspected the passes and invitations of the rest. Without them the slabs took as long, 1.0 to 2.0 s against 0.9 to 1.5; their ratios are lower because the
  creates beside them were slower. What is left is each client's three new connections and one object. The margin is thin.

## Truncating to a byte

An object lives while one byte of it does. Commits already named the objects that they left under a quarter in use, and their writer moved
the rest. Truncations now do too, and the reply brings a capability, since `truncate` has no open file. Objects count from 64 KiB on, where it was 1 MiB. Doing it in the background would need a
bounded queue, and a short program would exit first.

## What is still large

- The unit of work is a segment, which may hold 16 MiB of extents if nobody can compact it.
- A commit costs what it overwrites, as well as what it adds.
- A split moves up to 32,768 names in one transaction, and refuses more. Directories split by themselves at 1,024, so only one
  that grew on a cluster of one shard comes near.
- A replica that starts reads all stored replies.
- A thin object is moved only out of the segments that the edit touched.
