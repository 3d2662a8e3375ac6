# A small file's bytes are written once

**In force.** [The design page](../docs/design/values.md) describes it. It ends RocksDB's blobs from level 6 on.

**The problem.** In release 0.5 each replica wrote a rank's 4 KiB to the Raft log, copied them into an overlay, a write batch and a memtable, and wrote them again as a blob.
A study of that release counted 26 KB on the disks for each rank, and 27 copies. Its trial left the bytes in the log and took a rank to 80% of its CPU, or to 74% with the extent in the inode. That trial freed no room, and lost all bytes at a restart.

## Options

| option | verdict |
|---|---|
| The inode holds the entry's index and an offset, alike on all replicas (the trial) | Not built. Every replica then needs a lasting map from entries to its files. Snapshots, borrowed tables and backups would each need a second stream for the bytes, and the consistency check would see only checksums. The inode, the log and the backup would get new formats, and the conversion would have to go through Raft. |
| Records in raft-engine, and bytes in value files | Not built. Each batch then needs two syncs, and the log's recovery must agree with a second file on what is torn. A follower that catches up needs entries to be put together again. |
| A log of our own, with an index of values | Not built. It replaces the part that has met the most faults. |
| **A reference below the table's interface, into a hard link of the log's file** | Built. No entry, message, inode or backup changes. Every case that the log cannot serve has one answer, a spill. So a leader's table may still outrun its log, and a replaced tail or a restart needs no rule. |

The last keeps a row for the file's extent, where the trial's `onerow` had none. A value that is hidden in the inode's row would be read by every `stat`. In a profile that row takes about 7 µs of a rank's 245, over three replicas.

| how to know what is dead | verdict |
|---|---|
| Counters for each file, kept with each batch | Not built. Each delete and each put must first read the old reference. A dropped table, a staged snapshot and a merge of two tables each need their own correction, and a wrong count loses data. |
| **Mark and sweep** | Built. It stores nothing. The censuses took 2 to 4 µs of a rank. |

## Figures

`benchmarks/small-files.py` made three checkpoints of 50,400 files on four metadata servers on ext4. It counts all servers until their tables are flushed, less as long an idle time. The machine had load averages of 60 to 135, so only builds that ran at the same moment are compared.

| run | µs of a rank: release 0.5 | blobs | references | KB on the disks: 0.5 | blobs | references |
|---|---|---|---|---|---|---|
| 1 | | 285 | 245 | | 28.5 | 15.9 |
| 2 | 295 | | 247 | 26.4 | | 14.7 |
| 3 | 208 | | 194 | 25.1 | | 15.8 |
| 4 | 284 | 286 | 244 | 25.9 | 25.2 | 16.1 |
| 5 | 273 | 285 | 260 | 25.8 | 26.0 | 14.5 |

*Blobs* is the same program with references switched off. The idle time that is subtracted is noisy, so runs differ by a tenth. Runs 3 and 4 had the needless moves that are told below.
In run 1 a first read took 93 µs with blobs and 82 with references. In run 5 an unlink took 32 µs and 0.2 KB with blobs, and 54 µs and 2.3 KB with references, against 160 µs under 0.5.

By thread, in µs of a rank, in run 1:

| | saving | flushes | compactions | the scrub and the log's purge | sweeps | shards | network |
|---|---|---|---|---|---|---|---|
| blobs | 29 | 25 | 14 | 12 | 0 | 136 | 85 |
| references | 12 | 5 | 8 | 6 | 4 | 136 | 87 |

**The aim was a third of a rank's CPU, and it is missed.** This change takes 9 to 15% off the CPU, and 36 to 44% off the disks' bytes, which are at 1.2 times the roofline of three copies. What is left of the passes over the bytes is about 6 µs in all: 1.1 to build the row, 1.5 for the digest and the checksum, 1.3 in the log, and the rest in frames.
So the count of copies was a poor guide. A follower no longer copies the bytes out of the entry or into the overlay, and the shards' threads gained nothing that shows. The gain is all in RocksDB, after the burst.

One server made 100 checkpoints of 12,600 files, of which every tenth was kept. Its log and table then took 710 MiB for 492 MiB of files. Its memory peaked at 446 MiB after ten rounds, and at 489 MiB from the fortieth on.

## Wrong guesses

- **The bytes were still written twice at times.** Once the log passed 256 MiB, the engine's purge moved entries that the next flush would have dropped. The purge now waits for that flush, up to twice the size. That took the disks from 17.3 to 15.8 KB in one run, and gained no CPU that shows.
- **A file was thin by the share of the disk that was used.** On a disk that others had filled to 90%, each new file was copied, for 13 µs a rank. Only the room that values can have counts now.
- **A snapshot at first kept every file that died during it,** also those that were made later. A backup of some hours would have filled the disks.
- **A start cuts zeros off the log in place.** A header that had rotted to zeros would have taken the table's values with it. The start now cuts a copy unless the whole rest is zeros.

## Tests

`power_cuts.rs` keeps the worst disk that a cut could leave after each sync and each deletion, through a conversion, a move and a freeing, and opens each. Bugs were planted one at a time:

| left out | found by |
|---|---|
| The spill's sync, or the flush before a deletion | The power cuts |
| The comparison before a move | Rows that are written while their values move |
| The wait for readers, or the test for zeros | Their tests, which restart without end |
| The sync of a new name | Nothing. RocksDB syncs the same folder before it names a flushed file. The sync stays, since RocksDB does not promise that. |
| The overlay's claim on a file | Nothing at first. A test now has the log move its entries under an overlay. |

A cluster of three under 24 writers went from release 0.5 through the switch. Its servers were then killed twelve times and emptied twice, in mid-conversion too. All 26,040 files that were left read back right, and each data directory ended at about 645 MiB for their 491, with the reserve of 128.

## Left

- A sweep that comes while a checkpoint is being reaped moves values that are about to die. That is the likely cause of the unlink's 2.3 KB. A file could wait until its live bytes stop falling.
- The log's pages now stay in the kernel's cache, for readers. So the log's thread touches fresh pages in a burst, for about 3.6 µs of a rank, which flushes paid afterwards.
- Reaping a file with extended attributes or several writers reads its bytes, and so does a truncation. Both go through the extents' editor.
- A damaged value costs the server its whole table, as a damaged blob did. Fetching one row from a peer would need a new message.
- A sweep reads every bulk row. It has not been timed on a table of a hundred million files.
