# A directory's width: around dead shards, in steps, and onto new servers

**In force.**

**Problem.** A directory [split once, over all shards](splitting.md). So one shard without a quorum stopped every checkpoint, a directory of 2,000 names had 256 stripes on 128 servers, and an old one never used new servers.

## The map keeps its format

| option | verdict |
|---|---|
| A map with gaps, as in the studies of release 0.3 | Rejected on paper. It keeps nearly all the width. But a mount of 0.3 may connect at any time, would look for names in the gaps, and would be told that they are absent. |
| Consistent hashing, so that a widening moves fewer names | Rejected for the same reason. |
| **A row of shards on a ring, as before, with the ring chosen to avoid the dead** | Built. It works at level 3 too. |

The price is width. With three of 64 shards dead a directory gets over a third of them on average, and at worst it stays whole. With 3 of 24 shards dead, a job made its 20,000 files in 2 s on a busy machine. An older directory with a stripe on a dead shard still cannot be listed.

## One transaction

Nearly all names change stripes in a widening. Moving them a page at a time would need two maps in force at once, which no mount of 0.3 can follow. So the home gathers all names, and one transaction moves them. **That limits widening to about 131,000 names,** and a checkpoint's directory has more.

A vote could have carried each stripe's names, but a stripe that also receives names would then prepare twice. In place of that a stripe pauses when it is asked, and the transaction checks its version. So safety rests on the version alone.

Three things had rested on a map being final:

- **A redirect was not logged.** A name can now move *to* a stripe that redirected its create, where a late copy of that request would apply. Such redirects are now logged. The home never gains names, so a checkpoint's redirects stay free.
- **A rename followed one redirect** for its target. Maps from before and after a widening can point at each other, so it follows until a shard repeats, and then has those facts checked.
- **A `stat` asked the stripes that the home had named.** It now starts again if any has another map.

## When

The first width is 16, so up to eight servers nothing changes. On 128 shards a directory has 16 stripes at 3,000 names, then 64, and then 128. Its listing and `stat` so take as many requests as on eight servers; we did not time them there. A crowd's directory gets all shards at once. After a cluster grew from three servers to six, a directory of 20,000 names widened from 6 shards to 12 under its next checkpoints.

**Cost.** Inodes stay where they were made. So the names that a directory had at its last widening take two requests to `stat`, and a transaction to remove. That was 1,024 names, and is now up to 4,096 on 64 shards and 16,384 on 256. Changes in the directory wait while it widens, and for about 3 s at worst if a shard dies meanwhile.

## Can the checks fail?

A widening that recalls no locks fails some of the first hundred widening seeds. One that ignores the stripes' versions passed 40 of them, since the pause hides it. So a story fails a stripe over after it was asked, and that loses names without the check.

## An independent check

Somebody who had not written it read the code beside the new listings and scans, and ran dev builds on 10 to 13 metadata servers with three mounts. The machine's load was 150 to 190. Nothing was lost, doubled or stale.

| trial | result |
|---|---|
| 57 widenings by hand from 16 stripes, and 15 more attempts beside `shoal rm -r`, with 22 kills and 19 pauses of metadata servers. Writers made, linked, renamed and removed names in most of them, and checked each change on all three mounts. Readers ran `readdir`, `stat` and `shoal find`. | No wrong answer or error in 1,268 changes and 3,539 reads. 30 runs of `fsck` beside them found nothing. `setdirstripe` had to be repeated for 12 of the 57. |
| 6,000 names of 255 bytes, each looked up on another mount before and after it was made | It widened by itself between 3,000 and 4,500 names. Its size, links, mode and attributes were right. |
| 120,000 short names, after the cluster grew from 24 shards to 26 | It widened at the first try, and listed whole. |
| Five new directories while 3 of 20 shards had no quorum, filled through mounts of both releases | They got 11 to 14 stripes, two of them on a ring that ends before their home. All widened to 20 afterwards. |
| A mount of 0.3 in directories that had widened, or were made split | Right answers. |

**Found.** A count that a user chose widens after all if it took every shard that there was. The manual now says so. And `setdirstripe` gives "not yet split" as its reason also where a failover or a mount of 0.3 has stopped a widening. That was [mended later](bugs/setdirstripe-wrong-reason.md).

**Not tried:** a mount of 0.3 that connects during a widening, servers of 0.3, network partitions, 100,000 long names, a client that answers no recall, and more than 26 shards. So few changes fall into any one widening that this adds little to the seeds for narrow races.

**In the fault runs.** We had thought that `shoal-check` never widens. But `faults --wide` adds a server in its first episode, and the renames in its directory of 10,000 names then widen that. The run now counts the new stripes, and a full run requires some. A brief run went from 8 stripes to 10 amid 12 faults, and broke no promise. It is one widening in each run.
