# When more object servers fail than the redundancy covers

**In force.**

## The problem

Three faults gave wrong answers. The figures are from the customer's measurements of c160246.

- Four of 16 servers were down for 70 s, and came back with all their data. 645 of 4,970 reads then
  failed with `EIO`, the last after 13 s.
- With every object server started on an empty directory, `status` said healthy.
- A disk died under an idle server. `status` stayed healthy, and when two more servers stopped, 10 of
  24 files were unreadable.

The first two have one cause. An owner catches up by comparing lists with the group's other owners
([repair](repair.md)), and we took the end of that for proof that it was whole. It proves that only if
the others were whole. The heirs of the four "caught up", the four were struck from the map, and the
heirs told readers "missing" until the returning servers had pushed their fragments over.

## What says that an owner is whole

| Option | Why not, or why |
|---|---|
| An owner with fragments that it cannot rebuild stays "catching up" | The obvious cure, and enough for the reported case, whose objects were all 8+2. But a small file is three copies. If all three are away no survey lists it, and nothing is stuck. |
| Give no positions away while more servers are out than the code survives | Cures the rack and not the empty disks, and leaves a cluster unrepaired for as long as they stay out. |
| Keep a count of each position's fragments in the map | Misses an old disk with as many fragments, and changes the map with every write. |
| Every owner asks the shards after every restart | Right, but the shards have no index by group: 7,200 servers would each read every shard. |
| **One server for each shard audits the groups that had several owners out** (built) | One scan of each shard, however many servers restarted. None for a single restart, loss or move. |

The doubt is a field of the group, in the managers' log. A first sketch had the auditor only tell the
owners, whose "cannot rebuild" would keep `status` unhealthy. They hold that in memory, so a rolling
restart would have made the cluster healthy again. Now the doubt stays until an audit finds every
object whole, or its files are deleted. Former owners stay in the map for just as long, which is what
cures the reads; and `shoal server forget` refuses them.

The price: after a restart of everything, `status` is healthy only once the shards' tables of objects
have been read, and while an object is lost its shard is scanned again and again, at 100,000 rows a
second on average. The rest between two scans was at first four times as long as the last had taken. Seed
28 of the simulator then stayed unhealthy for a minute after its faults, in which shards had been without
leaders for 27 s: waiting had counted as work.

An object that loses every fragment between its put and its commit still escapes. Only `fsck` finds it.

## A dead disk

Counting errors needs traffic, and cannot tell a dead disk from a bad sector. So the server probes:
one page, written, synced and read back every 10 s. It writes in place, since making a file each time
would cost three syncs, on each of hundreds of servers that may share a test disk.

A server whose probe fails could simply exit. But then nothing could name the disk, and a cable that
is put back would need an operator. It goes on reporting instead, and the managers do not count those
heartbeats as signs of life. So no new state was needed: down after 3 s, gone after 60.

A limit on the probe's time alone would condemn the busiest disks of an overloaded cluster. A disk has
hung only if *no* write has ended for 15 s.

Writing the stories showed a fourth wrong answer. A read error marked its fragment as corrupt, so when
several disks gave errors for 20 s, readers got `EIO` at once, where they would have waited for the
same servers had those been dead. An error now makes the server probe before it blames the fragment.

## Tests

`testing/sim/src/outages.rs` has seven stories. Six failed before the change. The seventh, in which one
server of three returns, passed then too, and guards against an audit that never ends.

`servers_that_were_written_off_together_bring_their_data_back` used to wait until the dead servers
"held nothing" while their heirs could not rebuild, which was the bug itself. It now waits until they
own nothing, and checks that they cannot be forgotten.
