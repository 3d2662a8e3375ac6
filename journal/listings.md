# Listings that scale

**In force.**

**Problem.** In the studies of release 0.3, one mount's glob of 400,000 names took 3 s of the servers' CPU, so 20,000 mounts would take eight minutes. Each listing of a split directory was a logged transaction on every shard.
A user's listing of 10 million names gave `ENOMEM`. Today's figures are from a busy machine and a build at `opt-level` 1.

## Attributes

| option | |
|---|---|
| Fetch them ahead of the reader, as before | A glob pays for every inode and takes a lock on each. |
| Fetch them once the open listing's reader has made a `stat` | The studies tried that. `du` closes the directory first, and cost ten times as much. |
| Fetch a page at its first lookup | Each of a node's ranks opens its own file, and would fetch 1,024 inodes. |
| **Fetch a page after one lookup for every 256 of its names** | Chosen. The client keeps the pages' first names for its last 32 large directories. |

A small directory's attributes still come with its one page. A mount's glob of 400,000 names now costs the servers 0.19 s of CPU, and a library's listing of the names alone 0.28 s. Nothing is read ahead, so `ls -l` waits for each page.

## No cut for a quiet directory

To reuse the last cut would keep its pins, and still needs every stripe's word that nothing has changed. With that word no pin is needed: the client reads the stripes as they are, and asks for their versions at the end.
A busy directory wastes that attempt, up to its first change, and then takes a cut as before.

The requests of such a listing are equal on all nodes of a job, so relays coalesce them as they do lookups. In the simulator, 300 nodes that list three stripes at once make the shards read 86 pages instead of 900.
Each node still gets its own copy of the names.

A `stat` of a split directory reuses its client's last round as the first of its two. Cache locks on quiet stripes would make it free, but the next checkpoint there would recall them from every client on every shard. That was not built.

## Twenty million names

A pin ends with its leader, so a client must hold all names before it shows any. Beyond 64 MiB they now go to the file that waiting writes already used, where equal listings share them as they do in memory.
To keep pins through a failover, or to give up the snapshot, was not tried.
