# What grew with age, or with clients times shards

**In force in part.** The bound of 16,384 rows on a slice, and the pings after a rest, were [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went). The rest stands.

The figures of release 0.3 are from its studies. Today's are from a busy machine and a build at `opt-level` 1.

## Fences

Each session's end had each server write 1.3 MiB beside 12,000 other sessions, because the whole set was logged and then stored as one row.

A shard now logs the difference, which changes no format. From level 4 on it also stores a row for each run of ids, and two rows become one when the session between them ends. So the fences take no more rows than there are live sessions.
A short session makes each server write 75 KiB beside 2,000 others, and 57 KiB alone. We did not measure the two changes apart. A story counts under 1,000 bytes logged and stored beside 6,000 runs.

To forget old fences was not tried: a paused client may wake after any time, and a run of ended sessions costs one row however long it is.

**Left.** The managers still log and send the whole set, some 8 bytes for each live session, whenever it changes.

## The rows of first use

A shard has a row for each session that may hold one of its files, so that a quota need not ask every client. They go when the session ends, so they grow with clients times shards and not with age: about 20 bytes each, or 400 KB a shard for 20,000 clients. They stay.

| option | why not |
|---|---|
| One mark, below which every live session counts | After a failover each report would ask all clients, and wait for silent ones that never used the shard. |
| Runs of ids, as for the fences | Mounts that began at different times have no runs. |

Each session's end used to look through all those rows on every replica. It now takes only its own.

## Evictions in the log

The managers wrote a line for each evicted client. They now write one for each review, with the count and the first eight.

## The consistency check

It hashed 1 MiB every 2 s, so a pass over a shard of small files took 35 hours. To size the slice by the table needs a size that the store's interface does not give, and a large fixed slice would hash a small table over and over.
So a slice is 1/256 of what its pass has hashed so far, from 1 to 16 MiB. By arithmetic a pass takes 20 minutes for 1 GiB, where it took 34, and 2.7 hours for 64 GiB. The price is up to 8 MiB a second of background reads for each replica of a large table. That was not measured beside a checkpoint.

Names and inodes cost by the row, and 16 MiB of them are about a quarter of a million. So a slice no longer grows beyond 16,384 rows (3c82201e). By arithmetic a pass over a shard of 16 million names then takes about an hour. The gain was not measured: slices grow only after nine minutes, and no run lasted that long without a restart.

## Idle servers

**The aim of 3% of a core is missed.** Every pair of servers kept three lanes for Raft, three for relays and one for probes, in each direction, and each connection had its own timer and pings.
Nearly all the cost is wake-ups, at about 70 µs each on these virtual machines.

| change | what it spares an idle server, by arithmetic |
|---|---|
| Raft's lanes stay open only to the managers and to the members of the server's own groups. Others open for a message or a detour, and close after 10 to 20 s unused (e3ee1e71). | 6 sockets and 2 pings a second for each other peer |
| An idle link between relays is pinged once a minute. Nobody asks whether it is up, and a request that finds it broken is sent again (e3ee1e71). | 1.3 pings a second for each peer |
| While no probe is late, a server with many peers probes them less often, down to every 4 s (e3ee1e71). | 222 of 254 probes a second, of 128 servers |
| A leader that has had no work for 1 s sleeps until its next heartbeat (ee9f96c1). | 90 turns a second for each shard that it leads |

One run of each, with release builds on 32 idle cores and no clients. The CPU is the mean of up to 16 servers over 5 s. The changes were not timed one by one.

| metadata servers | CPU before | after | sockets before | after |
|---|---|---|---|---|
| 8 | 4.2% | 4.0% | 137 | 128 |
| 128 | 15.2% | 9.4% | 1,813 | 1,066 |

Deaths are found by Raft's heartbeats, the relays' announcements and the reports to the managers, whose periods are as they were. A bad link in a large cluster is found up to 3.5 s later.

What is left grows with the count of servers, and not with that of shards:

- Each relay announces itself to all others every second, and each announcement draws a sign of life and five ticks. That is probably most of the 5% between the two rows. Shards read a missing announcement as a lost relay, so they would first have to ask on demand.
- A server keeps 8 sockets for each peer. Opening a relay's lanes on first use would put handshakes at the start of a checkpoint.
- The 4% of a small cluster is largely Raft's ten heartbeats a second, each through three threads, and the monitor's two timers of 20 ms. Heartbeats could be joined for each pair of servers, and answered by the heartbeat thread.

**A ping with each announcement** (cf96ca6e) has the receiver answer while it is awake, and spares it two ticks. We expected two thirds of each peer's cost to go, and got a sixth.
One run of each by `benchmarks/age.py idle`, on 32 cores on which another cluster was refilling a server:

| metadata servers | CPU before | after | the network threads' wake-ups a second, before | after |
|---|---|---|---|---|
| 8 | 4.1% | 4.3% | 185 | 163 |
| 128 | 11.3% | 10.2% | 679 | 537 |

The heartbeat thread wakes 280 to 400 times a second, and the groups' threads 250. So even eight servers miss 3%, and only Raft groups that rest while they are idle would meet it. That changes failovers and leases, and was not built.
Nor were announcements on demand, timers on a common grid, or a monitor that ticks slowly while it is never late. We put the last two at half a percent each.

A directory of 2,000 names has 16 stripes on both clusters. It still took two to four times as long to list and to `stat` on 128 servers, probably because those kept 13 cores busy.

## Sixty million names

`benchmarks/age.py` makes a tree of projects, with directories of 25, 500 and 100,000 names. [The results](results/age-0.4.md) have the figures. Each server's table took 10 GiB, of which 2 were not file data.

- **The fill was stopped after nine minutes,** at about 110,000 names a second. 64 of 94 projects had been begun. Over a million draws from the first 55 all found their file. We had expected 400,000 a second, and did not find out what limits it. No leader changed.
- **The 100 checkpoints of 21,000 ranks ran beside the fill, and had not ended after eight minutes.** Their number is not known. At least one took over 10 s there, as one job among 320.
- **Cold reads cost the checkpoint.** The servers' CPU in a round was about twice that of nearly empty ones, and the analysis's median went from 1.4 to 72 ms. It draws evenly, and had no page cache at all, which is harsher than a cap. The run does not tell age from cold, as the small tree stayed cached.
- **Starting the whole cluster seems slow.** By subtraction, `shoal local up` and `down` together took 35 to 55 s, and the first `up` after the fill had not ended in 90 s. `up` waits for health. No logs were kept. With 9 million names it takes 12 s, and every shard has a leader after 2 s. The cause is open.
- An emptied server copies one shard at a time, and on the smaller tree most of its CPU was that shard's thread filling RocksDB's memtable.
- A purge's scan was not timed.

The same fill on a machine with a load average of 300 made 18,000 names a second. Beside its 200 jobs, `du` of a million names did not end in 200 s: all scans together count as one job, at the highest price.
