# Four settings, and what they trade

**In force in part.** Two shards for each server, the lease and the route to a hot name stand. From six object servers on, only files of [up to 8 KiB](packing.md) live with their inode.

Shards for each server, the lease, the largest file that lives with its inode, and the route to a hot
name were all first set by reasoning. Here each is measured against its alternative.

Unless it says otherwise, a figure is from one otherwise idle machine of 32 cores (AMD EPYC) with one
disk, at `69a9e51`, with 8 metadata servers. There were three runs of each variant, taken in turn, each
on a new cluster. All are shown, and none had an error. Clients and servers share the cores and talk
over loopback, so this says little about packets.

## Shards for each server: 2

A shard is one thread and one Raft group. More of them use more cores, but make smaller batches and
wider directories. `shards_per_server` in the managers' configuration chooses. The loads are the two
checkpoints of [splitting](splitting.md), two rounds a run.

| clients × ranks | shards | slowest create, every round (s) | median | median CPU a create (µs) |
|---|---|---|---|---|
| 19,200 × 21 | 1 | 1.11 1.22, 1.28 1.30, 1.18 1.11 | 1.20 | 47 |
| | **2** | 2.04 1.13, 1.00 1.02, 0.93 0.99 | 1.01 | 43 |
| | 4 | 1.08 1.09, 1.08 1.00, 1.10 0.98 | 1.08 | 47 |
| 2,000 × 200 | 1 | 1.04 1.12, 1.08 1.13, 1.04 1.11 | 1.09 | 38 |
| | **2** | 0.85 0.86, 0.98 0.90, 0.83 0.86 | 0.86 | 40 |
| | 4 | 0.87 0.95, 0.86 0.95, 0.90 0.84 | 0.89 | 43 |

One shard is 19 to 27% slower. Four cannot be told from two, and double the stripes that a listing
must visit. That is with 4 cores for each server at most; a server with many more may want 4.

## The lease: 1 s

A longer lease (2 s, `73e9d37`) lapses less often. It also makes a change wait longer for a holder
that has stopped, and a new leader wait longer before its first change.

| | 1 s | 2 s |
|---|---|---|
| busy clients: requests an operation | 1.19, 1.19, 1.19 | 1.19, 1.19, 1.19 |
| median latency (ms) | 1.44, 1.45, 1.40 | 1.46, 1.50, 1.41 |
| p99 (ms) | 4.2, 3.4, 3.4 | 4.1, 3.9, 3.4 |
| slow clients: requests an operation† | 2.31, 2.33, 2.35 | 1.96, 1.89, 1.93 |
| longest wait behind a paused holder (s)† | 1.11, 1.12, 1.11 | 2.26, 2.22, 2.21 |

† At `c50e023`, on tmpfs, on a shared machine with a load average of 10 to 110.

```sh
# Busy: 100 operations a second each.
shoal bench analysis --clients 4000 --ranks 8000 --analysis-clients 200 --analysis-rate 20000 \
  --analysis-files 390625 --seconds 15
# Slow: 5 a second each.
shoal bench analysis --clients 400 --ranks 4000 --analysis-clients 100 --analysis-rate 500 \
  --analysis-files 10000 --seconds 20
shoal check stuck-holder --clients 20
```

We expected 2 s to save the busy clients some requests, and it saved none. Such a client asks each of
16 shards something several times a second, and every reply renews its lease. Only clients that ask
little gain, by 17%. With 64 shards a busy client is four times slower as each shard sees it, so it
would gain a little too; that was not measured. Against this, 2 s failed `stuck-holder` all three
times: a conflicting call must end within 2 s.

## Files that live with their inode: up to 64 KiB

Inline bytes save a round trip and a sync, but go through the shard's log and then its store.
`inline_bytes = 0` under `[data]` in a client's configuration sends every file to the object servers,
here 8 of them. `shoal bench checkpoint --clients 1000 --ranks 21000 --bytes B`:

| file | kept | slowest create (s) | slowest close (s) | read back (s) | metadata CPU a file (µs) |
|---|---|---|---|---|---|
| 4 KiB | inline | 0.16, 0.14, 0.14 | **0.27, 0.29, 0.26** | **0.09, 0.09, 0.09** | 173, 182, 180 |
| | objects | 0.13, 0.12, 0.14 | 0.45, 0.50, 0.52 | 0.22, 0.20, 0.22 | 219, 213, 224 |
| 16 KiB | inline | 0.21, 0.19, 0.18 | 0.65, 0.84, 0.95 | **0.18, 0.14, 0.14** | 400, 383, 420 |
| | objects | 0.17, 0.16, 0.16 | 0.74, 0.82, 1.00 | 0.23, 0.23, 0.24 | 287, 284, 302 |
| 60 KiB | inline | 0.28, 0.41, 0.34 | 3.42, 3.30, 3.35 | 0.53, 0.54, 0.42 | 1,856, 1,654, 1,672 |
| | objects | 0.22, 0.21, 0.19 | **2.25, 2.19, 2.41** | **0.33, 0.35, 0.39** | 543, 576, 566 |

**For a checkpoint, 64 KiB is too high.** Inline wins at 4 KiB, the closes tie at 16 KiB, and at 60 KiB
objects take a third less time and a third of the metadata servers' CPU. Where object servers
outnumber metadata servers and have their own disks, we expect objects to win sooner. A site whose
ranks write tens of KiB should set `inline_bytes = 16384`. Not measured: 32 KiB, and the latency of
one file written alone, where the saved round trip should count for more.

## A name that every client wants: through the relays

Ranks on one client share a lookup, and the client caches it. What remains is one request for each
client, all at one shard's leader. `route` in a client's configuration chooses whether they come
batched through [relays](relays.md) or each on its own connection. With 8,000 clients of 21 ranks:

| | `auto` | `direct` |
|---|---|---|
| `bench ops`, `hot_name`: the last of 168,000 stats (s) | 0.18, 0.18, 0.18 | 0.28, 0.21, 0.24 |
| median (ms) | 141, 144, 141 | 226, 158, 164 |
| requests | 23,616, 23,616, 23,618 | 31,618, 23,618, 23,618 |
| server CPU a stat (µs) | 8.2, 8.2, 8.8 | 9.4, 7.0, 7.6 |
| `bench checkpoint --bytes 0`: slowest create (s) | 0.46, 0.42, 0.46 | 0.62, 0.65, 0.63 |
| lookups of its directory | 8,000 each time | 8,000 each time |
| server CPU a create (µs) | 43, 40, 44 | 52, 55, 53 |

Relays save no CPU on a hot name. They spread the sockets' share of it over all servers. The
checkpoint's gap is its creates' as well as its lookups'. Answering from followers, or from a cache in
the relay, was not built: each would be one more holder for a recall to wait for.

## A stand-in for the scaling curve

This is one machine, and not the measurement on separate ones. Each metadata server is pinned to one
core of its own, and the clients to 15 others. `shoal bench ops --creates-only`, in one directory, with
1,000 clients, and 8,000 ranks and 50,000 creates for each server:

| servers | thousands of creates a second | median, as a share of linear | CPU a create (µs) |
|---|---|---|---|
| 4 | 98, 138, 116 | | 39, 28, 33 |
| 8 | 213, 222, 249 | 96% | 35, 33, 30 |
| 16 | 370, 376, 384 | 81% | 40, 38, 38 |

A run lasts about half a second, split included, and the first row is noisy: against its best and
worst runs, the 81% is 68% and 96%.
