# Each host notes how far its server's disk had come

**In force.**

## The problem

Nothing on an old disk says that it is old. Release 0.3 asked a witness, the managers or the metadata servers, and so missed what the witness had not heard:
[two-old-disks](bugs/two-old-disks.md), [old-object-disks-without-managers](bugs/old-object-disks-without-managers.md) and [old-managers-stop-the-right-ones](bugs/old-managers-stop-the-right-ones.md).
Each page had a proof that no design could do better, since every node is alike in the two histories. The proofs forgot the host, which has not gone back with its data disk.

## The design

`shoal_datadir::mark` decides for all three roles, and the simulator runs it. A disk stores its *progress*: a random *lineage*, and a count of syncs. After each sync, and before any answer, the server
writes the progress into its *mark*, one page away from the data directory. The mark is synced once a second. It never says more than the disk has synced, so a late, damaged or missing mark raises no alarm.

| role | where the disk keeps its progress | on an old disk | on a whole copy |
|---|---|---|---|
| metadata server | behind the head of each write to the log | every group starts incomplete, as on an empty disk | goes on |
| manager | the same | the same | as on an old disk |
| object server | in the probe's page. The mark also has the end of the last synced append | tells the managers an age of 0, and takes nothing without them | takes nothing without the managers |

A copy is told by the birth time of the directory's stamp. The mark holds its own birth time too. If that has changed, both were copied, and births say nothing.

An empty, old or copied disk gets a new lineage. The mark keeps the earlier disk beside it until the new one has caught up, and for good if the new one joins another formation. So the right disk still goes on by itself after a bare mount point.

## What was weighed

- **A mark for each group,** in a study's trial patch. Idle groups elected on the copies, so the right disks were old in their turn, and files stayed out of reach in 4 of 6 runs. The whole disk is judged.
- **Term and index in place of a count.** They fall when a leader overwrites entries.
- **A key of its own for the count.** Release 0.3 could free it after a roll-back, which would look like an old disk. It rewrites heads and the probe's page without the count, and such a disk says nothing.
- **A count in each batch of fragments.** Deleting punches it out, and a file of its own doubles the syncs. The length of the log file is synced anyway.
- **Counting every probe.** That was built, and the simulator's `what_is_saved_while_object_servers_have_old_disks_is_there_once_they_have_their_own` failed. A snapshot of an idle disk was barred by its age, but went on counting, so the right disk came back old. The count now rises only after writes.
- **Doubting a metadata server's whole copy.** It would take a vouch to move a stopped cluster's shards to new disks, and save nothing: the copy lacks nothing, and the count stops the original afterwards.
- **Writing the marks' folder into each config.** Release 0.3 refuses unknown keys, so a roll-back would fail. The default follows from where the config lies.
- **The device's number in the birth.** A reboot may change it.

## Cost

Each sync takes one more `pwrite` of about 60 bytes to the cache, and each write to the log about 12 bytes. In a loop of just those calls, on ext4 on a very busy machine, the `pwrite` took 5.4 µs at the median of 3,000 (14 µs at the 99th percentile), beside 1,370 µs for the sync.
A busy server syncs its mark once a second, and an object server also before it deletes a log file.

## An independent check

It found two false alarms. Each stopped a sound cluster until a vouch.

- **A snapshot from before the upgrade displaced the latest disk.** Release 0.3 counts nothing, so three such metadata disks were trusted, and caught up with each other. The witness stopped their shards, but the latest disks then came back old.
  A disk that first comes with no count now displaces no trusted one: `a_snapshot_from_a_release_that_does_not_count_leaves_the_latest_disk_trusted`.
- **A late mark missed a deleted log file.** Three object servers whose marks had gone back, as with restored system disks, were barred. The tail now counts only against a disk that has come no further than its mark:
  `a_late_mark_misses_no_file_that_the_disk_has_deleted_since`.

These raised no alarm, and every saved file read back:

| trial, under load | kills | files |
|---|---|---|
| all servers at once, three of each role; in every other round their ext4 lost what was unsynced, and the marks did not | 27 | 227 |
| the same with one metadata server and one object server | 42 | 311 |
| those two on disks of 48 MiB that purged their logs, and were filled in every other round | 27 | 222 |
| all servers, starting as release 0.3 and as 0.4 in turn | 11 | 404 |

Device snapshots were caught on a lone metadata server, three of five metadata servers, two managers and three object servers. Each cluster stayed stopped across a restart, and went on by itself on its latest disks.
No real reboot was tried.

## What is left

- Whole machines that go back, or a mark on the same device as the data. The witnesses stay for those.
- A loss of power together with a disk that goes back by less than the mark's last second.
- A disk that release 0.3 wrote last, and the disk whose place it took.
- By reading, two false alarms that take a vouch: a mark from before the disk's lineage, and the latest disk's return after an old one has started with no mark.
- While one group on a replacement disk still waits, the earlier disk stays trusted, though it lacks what the other groups took meanwhile.
