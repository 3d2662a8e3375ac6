# What a change costs its shard

**In force.** Reaping costs the shards' threads a tenth of what it did, and an unlink about 70%. **A create's gain is small, and a rank is far from half.**

## The problem

A study of release 0.5 gave a rank of 4 KiB 161 µs on three replicas, against a roofline of 16, and a deletion 253 against 5.
A profile of 8eb27889, on a busy machine, had no peak. Of a rank's 105 µs on the shards' threads, encoding took 15, copying 11, the allocator 11, waking 10, the overlay 8 and RocksDB's reads 5.
Of an unlink's 150, RocksDB's reads took 28, and waking and the kernel 37. Reaping took another 115, in an entry every turn, and read each file's bytes on every replica.

## What was built

| change | what it spares |
|---|---|
| A replica keeps the layers that it saved last (`native/recent.rs`). | RocksDB's reads for the unlink and the reaping of a recent file. |
| It keeps the hashes of the names in a directory that is being filled (`native/absent.rs`). | RocksDB's read for each new name. The table finds such directories by itself, and reads them once, so it does not trust a stripe's count of names. |
| Replies lie in packs, and an entry writes a stripe's inode once (`Record::Fold`, level 6). | Two of a create's four rows. At level 5 the digest of an entry's writes must be that of release 0.5. |
| Reaping reads no segment, comes in a batch each second, and waits up to 8 s for a surge. | Most of its entries. |
| The sweep of cache locks runs only after a lease has ended. | 2 to 5 µs in these runs, by the profile. |

Before that, `Turn::attempt` was cut into stages (`change/attempt.rs`). Each wait names itself, and one table says what it gives up.

## Figures

Four servers on tmpfs took 33,600 or 50,400 library ranks. The builds of each row ran side by side, **at load averages of 80 to 140,** so equal runs differ by a third. Figures are µs of the shards' threads on all three replicas, less idling.

| old, new | empty create | rank of 4 KiB | unlink | reaping |
|---|---|---|---|---|
| 8eb27889, and the first four changes | 52, 39 | 98, 80 and 114, 81 | 152, 115 | |
| The same, with only the new build under `perf` | 55, 53 | 109, 96 | 170, 173 | 115, 11 |
| The same again | | 154, 124 and 63, 59 | | |
| 8eb27889, and 8a9b9518 with the fifth | 65, 45 | 122, 117 and 115, 101 | 171, 119 | 121, 14 |
| The same again | 45, 49 | 92, 113 | 156, 116 | 119, 12 |
| One build, without the fold and with it | 40, 30 | 63, 63 | 77, 79 | 11, 12 |
| One build, without the two memories and with them | 38, 30 | 58, 63 | 98, 79 | 20, 12 |

The new builds also have the other changes of that day. The last two rows are one run. They show a quarter off an empty create for each, and **nothing for a rank of 4 KiB.** The build of 8a9b9518 also has the log as the store of bytes, the feeding of a quorum and the express lane.
Its network threads took more for a rank than the old build's, 50 to 61 against 45 to 48, and its bursts took longer. The cause was not found.

With all threads, an unlink and its reaping took 273 against 438 in the one run that counted all. Other threads took 37 of those, and in another run's profile that was `headroom`, which maps memory once. The first four changes gave 181 against 214 for the unlink, and in another run 34 against 184 for the reaping.
So a deletion by name is at 54 to 62%, and over 40 times its roofline.

## The forecast stays

Eight servers on eight cores of their own took checkpoints of 12,600 ranks like mounts, in turns, with two series of five each. Without the first of a series:

| | slowest close, s | requests for a rank |
|---|---|---|
| With the forecast | 0.54 to 0.62, and 0.59 to 1.01 | 2.25 to 2.34 |
| Without | 0.61 to 0.65, and 0.88 to 1.34 | 2.40 to 2.51 |

The requests that it spares would all go to one server, which one machine hides.

## Not built

- **An unlink that removes the inode at once.** Opens are not logged, so the inode must stay readable for the grace. Moving it into a row for the whole entry would have every reader of inodes look in two places.
- **One row of `UNLINKED` for an entry.** It would spare two of a deletion's six rows, perhaps 15 µs. A file that is held, or linked and unlinked again, must then leave its list.
- **A compact record for a create.** Its second copy of the attributes costs under 2 µs, by the profile.
- **Recalling a directory's locks ahead of a crowd that unlinks.** In these runs the creators' leases had lapsed. Under the target's load they live, so each unlink waits for a recall. [Clients now give those locks back](unlinks.md).

The wrong guess was that rows and encodings make most of a rank's cost. They are about a quarter of it on the shards' threads, and the rest is cold memory, wake-ups and packets.
