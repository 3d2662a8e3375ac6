# Packs, after all

**In force.**

**The problem.** [We had decided](packing.md) that each file keeps an object of its own. That met the aims for the wire and the disks, and missed the others. At full scale
[4 KiB a rank closed in 2.3 to 3.15 s, and 68 KiB in 11 to 20 s](full-scale-second.md). A rank of 68 KiB was eight messages, eight index entries and eight verdicts, and its commit
came alone. Reading it back took six requests. The pack had only been emulated, and we had four reasons against it. Each turned out to have a short answer.

| against | answer |
|---|---|
| A degraded read shows other files | Each share is encrypted, and only its file's extents have the key. Servers that decode would have been a second read path. |
| Nobody can condemn it | Each file knows the pack under an id of its own, so no rule of the shards changed. Each fragment lists the files, and is dead once all are. |
| Space comes back only by rewriting | The compaction that writers do already. An object server runs the same code, as a client. |
| One `close` waits for the others, or for a timer | They were waiting already, for credit. Whoever gets it first takes the rest along. |

So there is no timer and no setting: a pack forms just when a crowd has data. [data.md](../docs/design/data.md#a-checkpoints-small-files) has the rules.

## Three ways, on separate machines

8 metadata servers of 4 cores, 12 object servers of 2, and 5 client machines of 4: a quarter of full scale. The virtual network costs CPU, and so do the disks. Clients have 21 ranks, and another client read every byte back.
The build was about 7565ba9, with a switch for each way. Costs are for one rank, from the barrier to the last close, less what the servers used in the pause before. That
baseline is two seconds long, so CPU figures may be off by a quarter. A *first* round has no connections to the object servers yet, and
the load generator has yet to touch its memory. Creates took under 0.5 s in every row.

| KiB | clients | stored as | close, s: first | later | read back | wire | metadata: µs | KiB written | object servers: µs | KiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 4,800 | **inline** | 1.04, 1.34 | 1.12, 1.16 | 0.5 to 0.7 | 4.2 | 108 to 119 | 13 | | |
| | | pack | 2.51, 2.58 | 0.90, 0.97 | 2.3 to 3.1 | 1.8 | 93 to 100 | 1.1 | 31 | 6 |
| 16 | 4,800 | inline | 4.13 | | 1.2 | 4.0 | 814 † | 108 † | | |
| | | **pack** | 2.26, 3.55 | 1.47 | 3.2 to 3.6 | 1.5 | 104, and 157 † | 2.0 † | 43 | 23 |
| 64 | 2,400 | inline | 7.05 | | 2.2 | 3.9 | 1,714 | 349 | | |
| | | own object | 3.63 | 3.68 | 5.8, 6.1 | 1.40 | 216 | 1.3 | 388 | 98 |
| | | **pack** | 3.65 | 2.07 | 2.0, 2.3 | 1.40 | 160 | 1.3 | 118 | 82 |
| 68 | 4,800 | **pack** | 7.52, 7.78 | 4.22, 4.63 | 5.3 to 6.9 | 1.37 | 139, and 167 † | 2.2 † | 157 | 87 |
| 256 | 1,200 | own object | 4.28 | 3.89 | 4.7, 5.2 | 1.44 | 254 | 1.8 | 774 | 369 |
| | | **pack** | 4.27 | 3.59 | 4.1, 4.8 | 1.30 | 229 | 4.8 | 421 | 329 |
| 1,024 | 600 | own object | 5.73 | 6.15 | 6.5, 7.2 | 1.31 | 474 | 4.6 | 1,729 | 1,371 |
| | | **pack** of two | 5.89 | 5.12 | 5.8, 13.4 | 1.28 | 366 | 3.3 | 1,480 | 1,320 |

† With the ten seconds after the last close, in which tables are saved and fragments judged. By that measure an empty file cost 83 µs, and 4 KiB inline 234.

The pack gains most from 16 to 64 KiB, and there it also reads back faster than an object for each file. At 1 MiB we cannot tell the two apart.

**Against a raw send.** `benchmarks/raw-send.py` moved the coded bytes of 68 KiB a rank between the same machines in 2.25 s. The closes took 1.9 to 2.1 times that, and 3.4 times in a first round,
where the aim is 1.5. The raw send makes no bytes, creates no files and has no disks. In mid-round the object servers' machines were 70 to 90% busy, a quarter of that in our process, and took in 2.7 GB/s, against the raw 3.9.
A first round cost the generator 56 to 61 s of CPU, and a later one 24.

**The metadata CPU** is about twice an empty file's, which is what two requests and two log entries would suggest, and over the aim of 100 µs. A profile is flat: no function of ours has 3%.
The consistency check's thread has 7%. We tried giving it a quarter as much of the table at a time, and took that back: a pass would take 2.3 hours for each GiB, where it takes 34 minutes.
What stayed: a file's first abandoning session lies in its inode, which saves each commit a row.

## 4 KiB stays inline

At first a crowd's files were packed from 2 KiB on (11c3315). With connections in place that closes a fifth sooner than inline, and spares the metadata servers' disks. But idle connections are
closed after a minute, so every real checkpoint is a first round, and that took twice as long. Reading back took four times as long, and needs the object servers. It also took
a second way for a commit to have its credit, and a rule of its own to keep such files as safe as before.

Now what may be inline is (ad51549). At full scale, at 4b3487a with three object servers and so inline, three rounds closed in 1.40 to 1.51 s, and c160246 in 1.50 to 1.60 on the same
machines. So the 2.3 to 3.15 s that set us off were probably those of slower machines. Packs of 4 KiB have not run at full scale. A site whose metadata servers are the limit can set `inline_bytes = 2048`.

## Where the time goes

At 6a11370, at full scale, three rounds of 68 KiB closed in 12.8, 18.2 and 9.9 s against a raw send of 6.0, and a rank cost the metadata servers about 167 µs. We sampled every machine once a second,
at [a quarter and half of that scale](bytes-at-half-scale.md).

- **The middle** of a round runs at 1.1 to 1.4 times the raw send's time. The object servers' machines are then 50 to 75% busy, and a quarter of that is our process. The rest is their virtual network and disk.
- **The start** costs 0.7 to 1 s: the creates, and the generator making the bytes. With the middle, that alone is about the aim of 1.5.
- **The tail** of a first round was two client machines of ten, whose generators had no CPU to spare. They took 10.6 s, where four fifths of all files had closed after 5.
- **A first round** costs the generator more. On one machine 37% of its time was the kernel zeroing fresh pages, so it now touches them before the barrier. A first round then cost it 1.5 to 1.8 times a
  later one, against 2.4 on other machines before. Looking up the servers' names, once for each connection, is about a seventh of its time. Neither would matter to a node with 21 ranks.
- **The round of 18 s** did not come again. One failed attempt could then [set off a flood](power-loss.md#failure-gave-credit-back), which may have been it.

Not tried: a holder reads each new pack's manifest back from its disk, 3 to 6 s after the put, to have it judged. In a long round that competes with the puts.
The metadata servers' CPU was 146 to 209 µs a rank, on three sets of machines. We did nothing about it.

## A change to the load generator

One of its threads stands in for 240 nodes. It made all their bytes before it looked at its sockets again, so replies to creates lay unread, and with 68 KiB the slowest create seemed to take 2.61 s.
It now looks after each mebibyte, and the same creates take 0.35 s. The closes are as slow as before (7.05 and 7.52 s). Some of the 3.5 s that we reported earlier was probably this.

## Found on the way

- **A loss of power can undo half a deletion.** An ordinary fragment that comes back is judged by its label. A pack could come back without its manifest, and then never be judged. It now counts as deleted.
- **With `squash_root`, no pack was ever emptied.** Its keeper opened the files as root, which was nobody. It now seals its own capability, and so has no cache locks to give back either. Found by reading.
- **A pack of plain copies** whose last copy had a rotten manifest would have been deleted, with files that could still be read. Such packs save nothing, and are no longer made. Found by reading.
- A story of emptied servers began to fail, and stayed unhealthy for five minutes. It had no pack in it. Its clients die once a second, and with the new timing that [held all reclaiming up](loose-ends.md).

## Checked

Seeds from 5,000,000 run the main job with packs under all the simulator's faults, twice: while they are written, and while they are emptied. The first 440 passed at 23e24f1, and the next 200 at ad51549.
Two planted bugs, a pack that goes with its first file and one that is never emptied, each fail the first of them.
Stories overwrite, cut and rename files while their pack is emptied, and have a stranger fetch every fragment and search it for the files' bytes.

## Left

- Analysis beside a checkpoint was not measured for each way. Nor was deleting, where each of a pack's holders may ask about each file.
- A file that is cut short keeps its whole share, unless that is over 64 KiB.
- A read of a small share costs an object server about 300 µs of CPU on these machines, and that is what bounds reading back.
