# Full links, and fewer connections

**In force.**

All figures are from single runs of `benchmarks/data-path.py` on a busy machine. "Before" is ce697046.

## Idle links

**Problem.** On 48 links of 100 Mbit/s, ten clients got 75% for a checkpoint of 58 s and 67% for its restart. The target is 80%.
A MiB takes such a link 84 ms, and an object waits for the longest of ten queues. So no object came within 0.4 s, every window stayed at 24 MiB, and some queues were always empty.

| option | outcome |
|---|---|
| A longer fixed delay | It lengthens the queues of fast hardware too. Not built. |
| A multiple of the quickest fragment's time | A client would fill its own thin link with seconds of data. Not built. |
| **Grow while some fragments meet no queue** | Chosen: 80% and 85%, in a run of 18 s. [The manual](../docs/admin/sizing.md#bandwidth-and-rebuilds) has the other cases. |

With one server at a tenth of its speed, the shares were 68% and 73% before, and 72% and 70% after. Writes have no margin over the target. Capped disks were not measured.

## Connections

**Problem.** Each object went to the next group, so by the studies of release 0.3 a full-scale checkpoint makes 42 million connections. Keeping every session to two groups left a small job's fullest disk at 2.8 times the mean.

A client cannot tell a crowd from slow disks by its own rate or window. A server can count its writers. So servers say when they have 128, and only then do clients stop taking on groups.

| 96 servers, fragments of 128 KiB | a writer's connections, before | after | fullest disk over the mean, before | after |
|---|---|---|---|---|
| 24 clients of 32 MiB | 99 | 99 | 1.16 | 1.18 |
| 500 clients of 16 MiB | 88 | 68 | 1.12 | 1.13 |

The first version (e33a7cf3) gained nothing with fragments of 64 KiB: a client's whole window of small objects chose its groups before the first answer came. Objects now choose after their wait for credit.
The same effect probably still limits the second row. With default objects a first window holds three, and a unit test gives 250 objects six groups. That case takes more memory than one machine had, and was not run.
