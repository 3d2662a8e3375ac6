# A sync does not guess whom to tell

**In force** since release 0.6.

## The problem

Release 0.5 made two guesses about who must hear of lost writes, and each was sometimes wrong.

- An NFS gateway syncs for all its clients through one descriptor. The mount [counted the clients by their descriptors](bugs/gateway-tells-only-one-client.md), and failed a sync for each. Under NFSv3 they [share a descriptor](bugs/gateway-tells-one-client-of-a-descriptor.md), and a client that commits twice takes another's error.
- A descriptor excused a writer that was silent from its open until the eviction, as a restarted job's dead predecessor. A writer that is [only cut off](bugs/fsync-hides-a-cut-off-writer.md) looks the same, and goes on writing. That rule had already needed [three](bugs/pause-at-the-open-hides-a-later-death.md) [further](bugs/write-only-rank-misses-a-dead-rank.md) [fixes](bugs/restarted-writer-fails-for-its-predecessor.md).

## Gateways

| option | outcome |
|---|---|
| Count the clients (0.5) | The gateway makes the same calls for one client that commits twice as for two that commit once. |
| Fail every sync until the descriptor is closed | Release 0.5 tried it: [Ganesha never closes it](bugs/gateway-never-commits-a-file-again.md). |
| Save each write before answering it | Chosen. No answered write can be lost, so no client depends on its sync. |

A descriptor from `open_by_handle_at` saves each write and each `fallocate`, as under `O_DSYNC`. Ganesha creates a file by its name, and nothing tells that descriptor from a local program's. So the guide mounts a gateway with `sync`.
A loss that is on record still fails a gateway's next sync once, for the sake of a gateway that was mounted without `sync`.

Ganesha 4.3 then served 100 writes of 3,000 bytes to libnfs, with no commit, and its mount was killed. This is one run of a debug build on a busy machine.

| mount options | file | time for each write | bytes left of 300,000 |
|---|---|---|---|
| `sync` | old | 4.5 ms | 300,000 |
| `sync` | new | 4.2 ms | 300,000 |
| without `sync` | old | 5.2 ms | 300,000 |
| without `sync` | new | 0.4 ms | 0 |

**Cost:** one commit for each NFS write. The last row shows what a buffered write takes.

## Silent writers

| option | outcome |
|---|---|
| Excuse a writer that stays silent (0.5) | It hides the writes of one that is cut off. |
| Have each `write` wait for a lease from its shard | Not built. Every writer would stall in every failover. |
| Excuse nobody | Chosen. |

With the excuse went the shard's probes for a write-only open, and its watch on silent writers. A mount of 0.5 still asks for that watch, and is answered as if the writer had spoken.

**Cost.** A job that opens a dead node's file before the eviction, so within 30 s, gets one `EIO` from `fsync`. Its own writes are saved. It gets none if it empties the file, or takes over a lock that the shard knew the dead node to hold.
