# One scan for the tools, and `fsck` in bounded memory

**In force in part.** The one scan and the bounded `fsck` stand. The batches under "Reading a page's inodes" were [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went), and a long directory is now [read from a snapshot](bugs/scan-misses-renamed-name.md).

**Problem.** In the studies of release 0.3, a million more names took `fsck` 130 MiB more and `find` 600 MiB, which is 90 to 500 GB for a billion. A purge of 50,000 files in directories of their own took 3 to 5 minutes.
There was no `du`. [The design](../docs/design/scan.md) tells how things are now.

## How to read a tree

| option | |
|---|---|
| Read the tables of names and inodes whole, as `fsck` does | Sequential, but a small tree costs a billion rows, and paths and rights need every directory in memory. |
| Read a backup's files | There is no backup yet, and a purge wants today's times. |
| A snapshot of every shard | A pin ends with its leader. What `find` has printed cannot be taken back, so it could not start over. |
| A listing for each directory, as before | A request for each small directory, a logged cut for each split one, a cache lock for each name, and each directory whole in memory. |
| **Cursors, many to a request** | Chosen. The shards keep nothing, so failovers and splits need no code but one retry. |

Only the last was built. The price is that a split directory is no longer read at one instant: a name that is renamed in it meanwhile may be told twice or not at all, as by `find` elsewhere. Release 0.5 [went back to listings](bugs/scan-misses-renamed-name.md) for such directories.

A cursor for each stripe would waste no names. But when a directory widens, names move between stripes that are at different places, and each new cursor would need a filter by the old map. One cursor for all stripes throws away the end of each
page beyond the shortest, and needs nothing else.

Criteria are tested by the command. To test them on the shard would save bytes on the wire, but not the reading of each inode, which is the shard's cost.

## How a user without a key gets it

| option | |
|---|---|
| The command names directories by id, and the daemon passes them on | A user could name an open directory below a closed one. Each id would need a signature. |
| The preload library's socket | It is refused on read-only mounts. |
| An extended attribute with a nonce | Nothing tells the daemon that the command has died. |
| **An `ioctl` on the open top** | The scan ends with the descriptor. |

## The purge

Its 12 ms for each directory were a new connection to the daemon, which was shown each directory's descriptor. The daemon now follows names from the top, as it could all along, after the command has checked through the kernel that they still lead
to the listed inode. Between those two steps another directory of the same tree can take the name. Its files then still have to pass the shard's watch and the three times.
The purge also watched at most 16,384 *batches* at once, so 50,000 directories took four watches. It now counts files. The 50,000 files take 67 s, of which 45 are the watch.

## `fsck`

| option | |
|---|---|
| Sort names and inodes in temporary files | 32 GB for a billion names, on a node whose `/tmp` may be memory. |
| Nine bytes for each inode, in sorted arrays | 850 MB at 94 million, and eight passes at a billion. |
| An invertible Bloom table | It has to be sized for all that changes during a pass. |
| **Sums of hashes by bucket, and a census of those that do not add up** | Chosen. |

Objects do not sum so simply, since many files refer to one pack. They are taken in slices of placement groups, so the shards' tables of objects are read once for every three million references. That is quadratic:
94 million objects take some 40 readings. Sums for all but the packs would cure it.

## Figures

Three metadata servers with six shards, a build at `opt-level` 1, and a load average of 130 on 32 cores. So the rates say little, and even the CPU times are high. Two runs of each, through a mount.

| | names | names a second | servers' CPU for a name, µs |
|---|---|---|---|
| `find -name`, 21,000 small directories | 421,000 | 316,000 and 375,000 | 2.4 and 2.1 |
| `find -name`, one directory | 3 million | 922,000 and 1,095,000 | 1.1 and 0.8 |
| `du`, the small directories | 421,000 | 98,000 and 124,000 | 11.4 and 10.1 |
| `du`, one directory | 3 million | 121,000 and 132,000 | 11.4 and 11.1 |
| A purge's scan, one directory | 3 million | 121,000 and 181,000 | 9.6 and 8.4 |
| `fsck --quick` | 3.4 million | 343,000 and 453,000 | 2.5 and 2.2 |

The daemon and the command take about 1 µs a name each, and the daemon's peak was 93 MiB. With a million more names `fsck` goes from 54 to 66 MiB, and `find` from 39 to 43. Nothing was run at 94 million names.

**The mark of 500,000 names a second was missed wherever inodes are needed.** Each was a point read, which costs ten times what its name does. `fsck` reads the same inodes in order at a fifth of that.

## Reading a page's inodes

A release build spent 11 to 15 µs on each name, nearly all on the shards' threads. Most of it was RocksDB's filters, indexes and block cache. Jobs that run at once interleave their inodes, so a page's lie in as many blocks.

| option | |
|---|---|
| Answer from a snapshot on another thread | Each snapshot seals a layer of the overlay, which would hurt a checkpoint beside the scan. Not built. |
| Give a directory's files neighbouring ids | The reports of open files and the backups rest on ids that rise with time. Not built. |
| Have the scan sort many directories' inodes, and read them by one iterator | It gains only with a window near the number of files that were made at once, which is hundreds of MiB. Not built. |
| **Sorted batches of 128 by `MultiGet`, on threads that only scans use** (d6534664) | Chosen. |

On a machine with a load average near 200, `du` of a million names took 9.5 and 9.8 s with it, and 22 s without in one run. The servers' CPU was 14 µs a name against 18.5. Earlier that hour the old code had taken 12.5 s and 15 µs, so the gain is not well measured.

On an idle machine `du` now [meets the mark](results/age-0.4.md) over a whole tree. One project of a million names took 2.0 to 2.1 s, and 2.5 s from cold tables. The old code's turn there failed, so it has no figure.
**Wrong guess:** that batches would halve the CPU. It was 14 to 17 µs a name there, or three cores of each server. The gain is that the reads run side by side, and off the shard's thread. A checkpoint beside such a scan has not been timed.

## An independent check

It found no fault in the scan, in `UnlinkAll`, in listings without a cut or in the fences.

| tried | outcome |
|---|---|
| `find`, `du`, `purge` and `rm -r` as root and two users, with closed, search-only and sticky directories, an ACL, hard links, a covering mount, and names that are not text | They showed and removed only what the user may. A directory that may be read but not searched is an error, where GNU `find` prints its names. |
| 2,207 listings and 335 scans of a split directory of 5,001 names, through 233 renames and five killed servers | Each listing had the moving name once and up to date. Each scan had every other name once. |
| `UnlinkAll` in the simulator, eight seeds: linked files, a sticky directory, another client's locks, every server killed in turn | Each name went once, and the use of inodes was exact. |
| Scans and `UnlinkAll` while a directory widens, twelve seeds | No name was missed or told twice. |
| 60 sessions' ends at level 3, with one metadata server of this release and two of 0.3 | No replica's digest differed. |

Two tests of `shoal rm` had been changed to wait for a name in another directory. They stop the command at the same stage as before, and assert the same.

Only read: listings that go on to the disk, and `fsck` on a damaged tree. `UnlinkAll` is still not among the calls whose histories the simulator linearizes.
