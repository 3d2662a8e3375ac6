# How an object server lays fragments on its disk

**In force in part.** Fragments are still appended to log files. The server now has [several batches in flight](disk-speed.md), and [an index on its disk](petabytes.md#the-index).

## The problem

Users are to get 68% of the disks' raw rate, and 8+2 already takes 20%. That leaves no room for
writing anything twice, and on a throttled or spinning disk little for extra operations. Small
objects must share a sync, a full disk must still delete, and space must be back within two minutes.

## Options

1. **A file for each fragment**, each synced, then the folder. The simplest, and deletion is free.
2. **A file for each fragment, and one `syncfs` for a batch.**
3. **Appending to segment files**, one `fdatasync` for a batch.
4. **A key-value store.** Not built: its log and compaction write each byte at least twice, and 300
   instances with their threads and caches would not fit on one test machine.

1 to 3 were measured with `crates/object/examples/layouts.rs` (commit 89f002c, removed in the next),
on a fresh ext4 on a loop device, by the device's own counters. One run each. The load average was
about 80 on 32 cores, so trust the counts and not the times.

| Fragments | Way | Writes | Flushes | MiB written | Seconds |
|---|---|---|---|---|---|
| 6,400 of 4 KiB, 64 to a batch | a file each | 19,571 | 13,129 | 185 | 54.7 |
| | `syncfs` | 1,130 | 369 | 71 | 1.7 |
| | segments | **317** | **213** | **52** | 0.6 |
| 1,920 of 128 KiB, 32 to a batch | a file each | 6,025 | 4,101 | 288 | 23.7 |
| | `syncfs` | 2,481 | 194 | 254 | 1.3 |
| | segments | **384** | **135** | **249** | 1.0 |
| 256 of 1 MiB, 4 to a batch | a file each | 825 | 565 | 263 | 2.2 |
| | `syncfs` | 866 | 232 | 261 | 1.0 |
| | segments | **403** | **143** | **258** | 0.8 |

## The choice

Segments. `syncfs` came closer than expected, but it takes two to six times the writes, and it waits
for every other program's dirty pages on the same file system.

The usual price of a log is compaction, which writes twice and needs room on a disk that has none.
We do not pay it: records start on pages, and a delete punches a hole. The price instead is padding:
0.4% for a fragment of 1 MiB, and 100% for one of exactly 4 KiB, as the table's 52 MiB for 25 shows.
Such small commits go inline and never come here.

## What followed from it

- **There is no index on the disk, and deletes are not synced.** A fragment that a loss of power
  brings back is judged dead again, since a restart has everything judged anyway.
- **The first design read every label at a start.** That is a seek for each fragment: by arithmetic,
  two days for 20 TB on a spinning disk. Each full segment now ends with a table of contents. It
  needs no sync, since the labels remain to fall back on.
- **A repeated put is acknowledged without writing,** which keeps fragments immutable. That is safe
  only if whatever a restart finds is whole and synced. A loss of power can keep a label and lose
  its bytes, and a killed process can leave its last batch in the page cache. So a start checks the
  last batch byte for byte, and syncs. The store's tests cut the power at each step for this.
- **Searching a damaged segment for labels would let a user plant one** in a file's bytes. Labels'
  checksums are therefore seeded with a random salt. The salt, the format and the owner are kept in
  file *names*: a flipped byte in a header file would have cost the whole disk.
- **The index has a scrub of its own.** The test that damages the index's first page under a running
  server timed out in one of five runs. The first guess, a regression in the new read path or in
  pools, was wrong. In the failing run the page listed only group 0, in which that server held the
  parity, so no reader asked for it. Such damage waited for the scrub of fragments (a week on a full
  disk), or restarted the server just when another was down. The server now lists 4,096 entries
  every 5 s, which is about 30 pages. By arithmetic, 20 million fragments take seven hours.
