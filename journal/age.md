# What grew with age, or with clients times shards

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

## Idle servers

**Not cured.** Each of 24 idle metadata servers takes 7% of a core and has 359 sockets, or about 15 for each peer. Every pair keeps three lanes for Raft, three for relays and one for probes, in each direction, and each connection has its own timer and pings.

Raft's lanes could be limited to servers that share a group, but a detour takes a way that has links to both ends. Relays need every leader, so their lanes would have to open on first use, which is at the start of a checkpoint.
The likeliest cure is one timer and one ping for each peer, shared by its lanes.
