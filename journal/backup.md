# Backup, restore and repair

**In force.** A shard that has gone back is now also [closed until its repair](closed-shards.md).

## The problem

Losing the three disks of one shard ended the file system, and `fsck` mended nothing. In the studies of release 0.3, a copy of a stopped cluster's metadata was put back by hand.
It served after a vouch, but erased a newer file's objects within three minutes. [The design](../docs/design/backup.md) has today's rules. Of the options below only the chosen ones were built, so the others have no figures.

## A sound snapshot

| option | why not |
|---|---|
| Copy each shard at its own time, and repair afterwards | Half a rename loses a name. The story `a_repair_makes_a_sound_tree_of_shards_that_are_of_different_times` shows what that leaves. |
| Stop all changes | Creates would wait. |
| Put off decisions and `Forget` records, as the study sketched | A decided transaction may then be applied on one shard and only prepared on another. The tree is sound after a restart, but the snapshots themselves do not add up. |
| **Put off decisions, and wait until the earlier ones have applied everywhere** | Chosen. It needs no rule for `Forget`, and the same snapshot recounts the quotas, of which only the sum over all shards has a meaning. |

## Restoring

Loading the rows through a running cluster's logs would write each twice, and would need a state in which shards serve no client. Installing them as a Raft snapshot on stopped servers needs no new state in Raft.

Fixed leaps of the managers' counts would make a second restore from the same backup look like old disks. Each manager is restored by itself and must get the same rows, so the first leader logs the leap, from its clock.

## Where collection is turned off

A row in each shard would miss a shard that is born after the restore, which would call all later objects with its number dead. A field in the map could not be decoded by mounts of release 0.3.
So each object server asks the managers, once for each session. That is enough, because a restore ends every session.

## Retaining objects

The collector's queue is in the leader's memory, so a day's objects got a table of their own. With the verdict `Pending`, every holder of a retained pack would ask about it every 6 s for a day, and `fsck` would count it as an orphan.
With `Live`, servers would try to rewrite it. Hence the verdict `Retained`.

## Times

On one machine of 32 cores with a load average of 50 to 100, in a build at `opt-level = 1`, with 4 metadata servers and files of 64 bytes, all in the page cache. The backup ran three times and the rest once. Times are of whole commands.

| | 1,000 files | 1,000,000 files |
|---|---|---|
| The backup's size | 0.27 MiB | 196 MiB |
| `shoal backup` | 0.07 to 0.12 s | 0.98 to 1.04 s |
| `shoal backup --verify` | 0.02 s | 0.10 s |
| `shoal local up --restore`, until it serves | 1.4 s | 4.8 s |
| `shoal fsck` | 0.07 s | 1.4 s |
| `shoal fsck --repair`, with nothing to mend | 0.12 s | 1.6 s |

A create has no new work. A commit has one more comparison, and so has each two-phase commit.

A checkpoint of 10,000 ranks on 500 clients, with 4 KiB each, ran alone and beside backups that followed one another without a pause. There were five turns of each, alternating, at a load average of about 105.

| | alone | beside backups |
|---|---|---|
| The slowest create | 0.24 to 0.36 s | 0.21 to 0.32 s |
| The slowest close | 0.28 to 0.42 s | 0.26 to 0.42 s |
| Requests for each rank | 2.17 to 2.20 | 2.18 to 2.19 |

One run of `shoal-check backups` took 142 backups and made 136 repairs during 16 faults, and broke no promise. The restored tree had 10,636 files.

## Wrong guesses

The first repair only added a directory's missing stripes. The first seed with shards of different times still had a directory whose `stat` gave `ESTALE`, while `fsck` called the tree sound.
`fsck` had never compared the stripes' maps. A scan for paths never ends in such a directory, nor in a cycle that a directory's second name leads into. So those flaws are now mended first.

At first an object server judged nothing while collection was off. Seeds 2,950,007 and 2,950,011 then stayed unhealthy: a loss of power had brought deleted fragments back as damaged ones, on servers that had to hand them over.

`fsck` overlooked a restored inode without links only if its change time was before the restore. Those times come from two servers' clocks, and in seed 2,950,056 they were in the wrong order.
So `fsck` failed on a file that no repair may touch. Now the times play no part while collection is off.

## An independent check

| fault | cure | options that were not built |
|---|---|---|
| A repair declared files lost whose fragments were on a stopped server that had been added after the backup. | Object servers note their heirs, and the repair asks for them. | The backup cannot know such a server, and the managers' disks are gone. |
| Descriptors that were open on a damaged file read zeros after its repair, also if the whole file was lost. | The inode counts its salvages, and older handles get `EIO`. | A copy into a new inode needs room and quota, and leaves objects missing until the last close. Mounts of release 0.3 could not decode a new kind of extent. |
| A hard link that was made during the scan for paths kept its name, and got the holes. This was found by reading, and has no test. | The repair counts the links again before it makes holes. | |
| An immutable damaged file ended the whole repair with an error. This was found by reading. | The repair passes over the file, and lists it. | |
| JSON gave the same path for two names that are not UTF-8. | Such paths are escaped. | |

On a local cluster, a user without the keys could not back up, repair, resume collection or read a backup. A backup with a swapped or a missing file was refused. Backup and repair worked under `squash_root`, and the repair spared a user's kept file and open `O_TMPFILE` file.
Reports escaped newlines and terminal codes in names. A kept file with lost objects still failed every `fsck`.

The test of later servers first drained the three old servers. That never ended beside three or six new ones, because `status` kept asking for more servers. The test now only adds servers.

Not tried: a crash during a restore, five replicas, full disks, and quota limits across a restore. Retention was only read.

## A repair that takes nothing

The first repair removed a damaged file's names, made holes of its lost bytes, and put the rest into `/lost+found`. Four of the five faults above came from that, and their cures each left a gap:
[a stopped server's data could be given up](bugs/repair-gives-up-data.md), and [lost bytes could read as zeros](bugs/repaired-file-reads-zeros.md).

| option | why not |
|---|---|
| More notes of where fragments went | Every note is on a disk that can be lost too. |
| Make the operator name every object server that ever was | One slip loses data. |
| An extent that says "lost", with a placement that old mounts refuse | It fails reads at once, but also fails them after the server has returned, until the next repair. |
| Keep the extents, and move the file to `/lost+found` | The path is given up, the owner cannot reach the rest, and a killed repair forgets the path. |
| **Keep the file as it is, and mark the object's row** | Chosen. Kept, nameless and immutable files need no rule of their own, and clients need no code. |

The price is that a damaged file stays visible until its owner removes it, as on ZFS. The notes of heirs stay, since they keep a repair from listing files that are sound.

## An independent check of write-offs

| found | cure |
|---|---|
| A rotten fragment whose position had moved was dropped with its good blocks. With a few bad blocks in each fragment of 12 files, 854 of 888 small reads succeeded. After a growth from three servers to five 754 did, and the cluster was healthy. | The holder hands over the good blocks, and drops the fragment once it has read them back. The same run then gave 852 before and after. |
| A repair could not reinstate an object of which an owner lacked a fragment, and called that owner out of reach. It sent the order to rebuild as a client with no capability. | It sends the order with the servers' key. |
| [Narrowing](narrowing.md#an-independent-check) dropped positions that written-off objects used. | The drain waits. |
| The test of `/lost+found` had come to check only the mode. | Another user tries to enter again. |
| A pack whose manifest has rotted in every fragment keeps the cluster unhealthy after a repair. | Open |

Lost bytes gave `EIO` to `sendfile`, `copy_file_range`, `cp`, `tar` and a descriptor from `open_by_handle_at`, and `SIGBUS` to shared and private mappings.

Three older limits were only read. Servers rebuild from whole fragments, so an object with scattered rot is written off though small reads could make it whole. A server that starts takes a rotten fragment in its last batches for a torn write, and drops it.
And the last fragments of a pack are dropped if they are too few to decode it and their manifests have rotted.

Not tried: the preload library on lost bytes, and a loss of power while good blocks are handed over.
