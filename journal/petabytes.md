# An object tier of 7,200 disks

**In force.**

## The problem

300 hosts of 24 disks are 7,200 object servers, and a disk of 20 TB holds 20 million fragments. From
the customer's measurements of c160246: a plan took 18 s on the managers' Raft thread; each change sent
every client 738 KiB; a disk's index took 2 to 7 GB, and was loaded before the first heartbeat; the scrub
began again at every start; and a reboot of over 60 s moved twice the server's contents.

## The planner

Choosing an owner looked at every server, for each of 172,800 positions. We meant to move planning to a
thread of its own, which would have needed a way to drop plans that had gone stale. Making it cheap came
first, and was enough. Servers now wait in a queue for each failure domain, and the domains in one by
their first servers. A position bars a dozen of each at most, so its owner is near the front. One
queue for all would not do: with three unequal domains, thousands of barred servers would lead it.

Reading the rest of that thread's work found three more products of servers and groups: counting what
each server holds (every second, for the metrics), marking restarted servers, and blaming bad links.

`cargo run --release -p shoal-manager --example large_cluster` drives the real state machine. One run, at
be0a455, on 32 cores with a load average of about 90. An election takes at least a second of silence.

| 7,200 servers | Longest turn, ms | Thread busy | Maps | Bytes to a server, for all those maps |
|---|---|---|---|---|
| forming | 101 | 25% | 2 | 1,162,723 |
| at rest | 34 | 23% | 0 | 0 |
| one restarts | 47 | 27% | 2 | 1,605 |
| a host is down | 116 | 34% | 3 | 1,078 |
| it is gone | 52 | 31% | 8 | 42,604 |
| it returns | 42 | 27% | 6 | 39,763 |
| all restart | 66 | 41% | 6 | 2,298,101 |

That leaves out the network's share of 28,800 heartbeats a second. Each change still puts the whole map
in the managers' log, a session still opens with all of it, and so does gossip while the managers are away.

## Sending what has changed

The usual way, Ceph's, keeps the last few hundred increments, and sends the whole map to whoever is further
behind. Here relays pass maps on, and skip some, so each would need a history and a rule for its gaps. Instead
the map says when each server and group last changed. Anyone who has it can make the update from *any* epoch
in one step, and the whole map is just the update from 0. Servers are sent updates too: 7,200 whole maps
would have been 5 GB from the leader for each change.

## The index

| Option | |
|---|---|
| A tighter table in memory | Keys and places are 40 bytes at best: 800 MB, all to be read at a start. Not built. |
| RocksDB | It must write to open, and a full disk has to start and delete. The simulator's disk could not run it. Not built. |
| An embedded B-tree | Copy on write needs room to delete, and a flipped bit must not stop the server. Not built. |
| **One sorted table, and a journal** | The segments remain the truth, so any trouble has one answer: throw the file away. |

With a single level a lookup reads one page and needs no Bloom filter. The price is that each change
causes 32 entries to be rewritten, about 1.3 kB: 0.1% of a fragment of 1 MiB, and a third of one of 4 KiB.

We hoped to do without the journal, since additions can be found again in the segments. Deletions cannot. After
a restart the index would claim a fragment that had been handed over and punched, and if the position came
back, the other copy would be dropped on that claim. So a delete now costs one sync, shared by its batch.

The index was not the only thing that grew with the disk. A survey held twelve whole lists of a group, and
then put every fragment in the set to be judged. Both now go page by page, and wait for the work behind them.

`cargo run --release -p shoal-object --example one_server -- DIR ... --cold`, on a quiet virtual machine with ext4, one run each:

| | Fragments | Serves after a kill | Most memory after it | Most while storing |
|---|---|---|---|---|
| index in memory (a57aa84) | 3 million, of 1,000 bytes | 5.2 s | 645 MiB | 864 MiB |
| index on disk, with [direct I/O](disk-speed.md) | 20 million phantoms and 200,000 real | 3.9 s | 349 MiB | 470 MiB |

No disk at hand held 20 million, even of one page each. A **phantom** is in the index, and its segment (one
of 317,000) is an empty file. A start reads no closed segment, so it does the same work; the journal was almost
as long as it gets. A try with 16 million real fragments was stopped after 8 minutes, before it had stored
them all. A spinning disk was not tried, nor a cluster around so large a store. That serves at once, but counts
as catching up until it has compared lists with all its groups.

The scrub's bookmark is the page that the [probe](outages.md#a-dead-disk) writes anyway.

## A server that returns

It used to drop its fragments, since their positions had moved, and then be given other positions. Now a group
remembers whom it lost by absence, and the plan that first sees the server again gives it those positions. A
server acts on no map from before that plan, so it has dropped nothing. If its disk is empty, this is just the
rebalancing that it was due anyway.

`shoal server maintain` saves the other half, the rebuilding. It does not end by itself when the server returns,
as a repair may take several reboots.
