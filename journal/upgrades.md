# Upgrades with no outage

**In force.** Structs have since got [optional fields](level-4.md#optional-fields), and [only levels 5 and 6 are served](level-6.md).

Until b07bc82 the wire had one version, which had to match, and each kind of disk one format. The wire had reached 10 and the metadata 6, and each
rise meant a new file system. The design is in [upgrades.md](../docs/design/upgrades.md).

## Options

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| An encoding with optional fields, such as protobuf | It is paid for on every create. And a replica that skips a field that it does not know diverges in silence, so a switch is needed anyway. |
| A version that each connection agrees on | A relay passes on requests and replies as bytes, and a log entry is read by whoever comes later. Neither belongs to one connection. |
| A switch in one step | A server that is rolled back between its last heartbeat and the switch gets entries that it cannot read. |
| Clients hold the switch back too | One mount among 20,000 that cannot be restarted would hold it for ever. |
| **Levels that only add, one for the whole cluster, switched on in two steps** | A struct cannot grow a field. It takes a new variant, or a new row. |

## The guard

Golden bytes cover only the samples that somebody thought of, and do not say what has changed. `serde-reflection` knows types by their bare names, and we
have three called `Request` and four called `Record`. So a decoder of our own notes what each type asks for, and goes through every variant: about 600 lines of list.

It caught a real change within half an hour. 63dcd61 turned a `bool` of a logged commit into an enum of three, which an older replica could not have read.
Level 1 had not been released, so its list was changed.

## Two builds

Level 2 is small on purpose: `--reason` for a drain or for maintenance. It adds two requests, an answer, a refusal, a kind of entry in the managers' log and a row.
It changes nothing that shards or object servers store, so for them the test shows only that the switch and the refusals work.

A test must get its old release in a checkout with no history and no network. A `cfg` for each new variant would clutter the code for good, and an archive of the old
source is megabytes for each release. So `make previous` takes the newest level's patch out of a copy of the tree, in 21 minutes of one core. That build shares
every accidental change with the new one, which is left to the guard, and to a run against the real commit before a release.

`shoal-check upgrade`, unoptimised builds on a busy machine of 32 cores. Each run restarts 42 servers, and verifies 70,000 files of checkpoints.

| old release | new | calls judged | longest stall | slowest checkpoint | promises broken |
|---|---|---|---|---|---|
| the tree without the patch | 8d35973, before its last rebases | 167,786 | 2.8 s | 2.3 s | 0 |
| f17c8d1, from the history | 07a7391 | 184,461 | 2.4 s | 2.1 s | 0 |

Two bugs were planted in the new release.

| bug | what the check said |
|---|---|
| The managers write the new row, empty, before the switch. | "the state of manager2 has diverged from that of manager0". |
| A pledge is not written to the disk. | An old server of each role "has used its disk". The old manager panicked at the first new entry. |

By hand, a metadata server was killed just before `shoal upgrade`, and started again with the old release. The others turned it away, `shoal status` said
"level 2 is coming on: meta2 is down", and the level came on once it ran the new one.

## From release 0.1 to 0.4

The suite's only disks of levels 1 and 2 were new ones with a changed marker. So `testing/encodings/upgrade-through-all` took one cluster through real builds of all four releases, with a writer and a reader on the older mount, and rolled 0.4 back once.
It ran once. No call failed, and each comparison was exact: 9,532 files after the roll-back, and 13,361 after a last restart of all servers. `fsck` found nothing.

The help texts, the JSON fields and their types, and the metrics' names and labels of 0.3 were compared with 0.4's, on two small clusters. None is gone. The JSON of `bench analysis` and `bench echo` was not compared.
Two refusals were missing from the changelog: a soft limit above its hard limit, and an unknown pool.

## Left

- The simulator runs one build, so upgrades meet no random faults.
