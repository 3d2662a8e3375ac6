# One log, one table, and a thread for each group

**In force.** [A later page](bursts.md) changed how the table takes a burst, and [another](values.md) ended its blobs.

**The problem.** A create may cost 70 µs of CPU on three replicas and the network together, in bursts
of 50,000 a second on each server. A server with 30 million names must stay under 4 GiB and be back in
10 s. raft-engine and RocksDB were chosen before this began: RocksDB took 155,000 creates a second on a
thread with stalls of 12 ms, against fjall's 85,000 with stalls of 2.2 s and redb's 57,000 (from the
customer's notes, not measured here).

**One sync for everything.** All groups share a log, and one thread syncs whatever has arrived during
the last sync. RocksDB's own log is off: every batch says how far it has applied, and we ask RocksDB
for that record *as flushed* before dropping any log. A lone change on one node took 130 and 214 µs
(medians of two runs at a load average of 110), and up to 4 ms when the shared disk was busier.

**A thread for each group**, where the plan had a pool the size of the machine. A server has six to a
dozen groups, so a pool saves few threads. It would have to spread leaders evenly as they move, and one
group's snapshot or cold read would delay another's heartbeats. The pool was not built. Three servers
took creates flat out for nine minutes, on a machine with a load average of 130, with no election.

**How the table takes a burst.** The first version kept recent writes in a sorted map, and gave them to
RocksDB on the group's own thread. CPU for each create on one replica, by `examples/burst.rs`, a
million creates, three runs each in turn at a load average of 110:

| given to RocksDB | µs |
|---|---|
| after every turn | 20.0, 20.4, 19.3 |
| every mebibyte (b4a4150) | 17.4, 17.9, 16.2 |
| every 8 MiB | 15.9, 16.1, 15.6 |

I had expected batching to halve it. The profile was flat, and led by RocksDB's *reads*: skip list and
filters. Larger batches on that thread would only have stalled it for longer. What helped was to keep a
whole checkpoint in a hash table, and save it from another thread once the burst is over (7a0ea5d). For
four rounds of 50,400 files of 4 KiB, the groups' threads went from 41,271 samples to 24,277, with
7,793 more in the saver, after the burst. The cost is memory, and a sort when somebody first scans.

**On a quiet machine of 32 cores**, f8e90f9 against the first version that ran (cbfab18), three runs
each in turn. `benchmarks/one-machine.sh`: 8 metadata servers, 400,000 empty files from 2,000 clients.

| | first version | now |
|---|---|---|
| slowest create, nine rounds, s | 0.93 to 2.16, median 1.41 | 0.78 to 0.91, median 0.86 |
| server CPU for each create, µs | 47 to 91, median 64 | 31 to 42, median 36 |
| unlinks a second | 120,000 to 123,000 | 167,000 to 212,000 |
| renames | 89,000 to 93,000 | 120,000 to 132,000 |
| mkdirs | 136,000 to 139,000 | 152,000 to 181,000 |
| uncached stats | 606,000 to 648,000 | 648,000 to 686,000 |

**Thirty million names** on three servers, by `benchmarks/many-names.sh` on the same machine. One run.

| | |
|---|---|
| slowest create while empty | 1.10, 1.25, 1.55 s |
| and when full | 1.87, 1.44, 1.35 s |
| most memory on each server | 2.7, 2.9, 3.0 GiB |
| from a start after `kill -9` to a healthy cluster | 4.6 s |

The medians differ by 1.15 times. The first round after the filling took 1.7 times the first empty one,
at twice the CPU; presumably it paid for the filling's compactions. An earlier run on the busy machine,
before servers kept the memory that they free, peaked at 1.6 GiB; there a server with an emptied disk
was whole again in 47 s, from 909 MiB of table. Three of the 4.6 s are the wait before a returning
server is given its groups back.

Again at 503e8a8, one run. The first 24 million went in slowly, on 12 shared cores. Nine minutes later an empty
cluster took its three checkpoints; then this one took its last 6 million, at over 220,000 a second, and straight away its own.

| | empty | full |
|---|---|---|
| slowest create, s | 1.59, 1.31, 1.43 | 1.92, 1.25, 1.49 |
| server CPU for a create, µs | 33, 38, 40 | 64, 38, 40 |

That is 1.04 times by the medians, and 1.21 by the worst. Each server peaked at 1.7 GiB, and one that was killed
made the cluster healthy 4.4 s after its start. All the disks held 4.4 GiB. A filling that is fast throughout may peak higher.

**Damage.** A test flips, zeroes, cuts or deletes a piece of a real folder, and opens it in another
process. In 3,000 tries nothing wrong was ever read. But one sent RocksDB round an endless loop in its
manifest, so that the server would never have come back. A timeout would throw away a disk that is only
slow; the limit is 10 s of the opening thread's *CPU* time instead.

At first any failed read condemned the disk. That is wrong for errors that can strike all three
replicas together, such as running out of descriptors. Now only a failed checksum does.

Damage was at first left for a reader to find. The fault harness showed the price: a blob with a
flipped byte lay for 61 s, was met while a second member was being rolled back and the third was cut
off, and a file was lost ([the run](fault-runs.md#earlier-failures)). One shard
elected two leaders in term 14, which only two forgetful voters can do. Reading everything before
serving would make a restart as slow as the table is large, so the tidying thread scrubs in slices.
`damage_is_found_in_a_value_that_nobody_reads` holds it. The scrub's cost on a large table is not
measured. The real cure was to [keep the log](damage.md).

**A full disk.** At first a leader that was short of space refused creates, though the other two had
room. The fault harness showed that as `ENOSPC` from one full disk of three. Now it hands over, and
space is short only when a majority lacks it.

Later a server that was being refilled met a full disk, and never came back though there was room again
(`check faults --wide --seed 2`). Installing a snapshot waits for a flush, and asked for another every
250 ms. RocksDB resumes only once no flush is under way, and sleeps for a second in each that fails: our
retries kept it from ever recovering. The next flush now waits until a write has gone through
(`a_snapshot_that_met_a_full_disk_is_installed_once_there_is_room`).
