# A shard that has gone back is closed until its repair

**In force** since release 0.6, at level 6.

## The problem

A vouch accepts the loss of a shard's latest changes. In release 0.5 it could also cost data that the lost disks never held alone:

- A job [overwrote a renamed file by its old name](bugs/half-undone-rename-leaves-two-names.md), before the repair had found that the file had two.
- Files that [the servers had moved while a member was down](bugs/vouch-after-migration-loses-old-files.md) gave `EIO`, since their old objects had been erased.
- Kept files [gave way to orphans](bugs/restore-drops-all-kept-files.md) that were about to be erased.

Expected failures in the simulator showed the first two. A model found the third by reading.

## Closing

| option | outcome |
|---|---|
| Ask the operator to stop the jobs | Release 0.5. Nothing enforced it, and jobs that had waited for the shard went on at the vouch. |
| Refuse writes to all earlier files, with `EPERM` | Built as 6c287301, and taken out. It failed jobs on every shard, also after the vouch that follows a power cut. |
| The managers tell the leader to close | Not built. The leader may be a member that has not heard them, and a shard must serve while they are away. |
| **The leap of the term closes the shard, and a log entry reopens it** | Chosen. Every vouch leaps the term, so the safe state needs no message. The managers only say when to reopen. |

A closed shard tells the operator's requests by their kind, and not by their session, since a session's standing would have to be logged to outlast a failover. So any user can still read quotas there, and look up `/lost+found`.
It votes against other shards' transactions at once. Silence would leave their coordinators holding claims that the repair needs. A repair's own transactions come as `PrepareOrder`.

The repair used to ask the operator to rename a `/lost+found` that others may enter. Nobody can do that on a closed shard, so the repair then renames it itself.

**Wrong guess.** The first version closed a shard only once its server had told it that level 6 is active. The new test restarts the servers while the managers are down, and a replica came to lead before that message.
All 32 stray names were overwritten. A leader that has yet to hear of any map now counts as being at level 6.

The first version also let an immutable root [keep a shard closed for good](bugs/repair-cannot-open-a-shard.md).

**Costs.** After the loss of two replicas the outage lasts through the repair. An earlier study put that at 40 to 50 minutes a pass for a billion names; it was not measured again.
A shard is also closed if its last disk had every change, since nobody can know that. After a restore, after a vouch that gave nothing up, and at the switch to level 6, a shard whose term has leapt is closed for one heartbeat, or for as long as the managers are away just then.
The common path has one more comparison for each request.

### Different backups

The first version closed nothing after a restore of different backups, since the managers noticed that only once the shards served.

| option | outcome |
|---|---|
| Close the shards when the managers notice | Not built. A job that is already waiting gets through first. |
| Close only the shards of the older backups | Not built. After an earlier restore, the latest backup may lack a rename that an older one has. |
| The next, but wait only 30 s for a missing shard | The first choice, so that one missing shard would not stop a plain restore. A story then lost four files to a shard that came later. |
| **Keep all closed until every shard has told of its backup** | Chosen. Different backups close every shard. A shard that cannot start holds up all programs, until the operator has seen to it. |

The simulator's stories that use a damaged tree before its repair now run at level 5, where nothing closes. For that the simulator can form a cluster at that level.

### Managers that forget

Managers that went back to before a vouch forgot the shards that it had closed. Leaders now report that they are closed, and the vouch for the managers closes those shards again.
The first version dated that loss by the new map, so no repair counted as later, and the shard stayed closed. The test caught it.
The second asked only the shards that had a leader at the vouch. To close all others would have cost them a repair. So a shard that has not answered is told neither to close nor to reopen: its own log decides meanwhile.

### Three shards

If a rename's coordinator goes back, one participant can commit while the other aborts. A story shows all four outcomes. In none has a file two open names, because the coordinator has the old name.
The replaced file can keep its name with no links, which the repair sets right. [The bug's page](bugs/half-undone-rename-leaves-two-names.md) has what is left.

## Holding replaced objects

| option | outcome |
|---|---|
| Move nothing while a member lags | Not built. A rebuild for more redundancy would wait for a metadata server. |
| Put the objects into `RETAINED`, within the backup's bound | Not built. Every compaction would write one more row, and a bound of 5% would not cover one large migration. |
| Reattach the orphans in the repair | Not built. Only the lost metadata tells where in its file an object belongs. |
| **The leader holds them in the garbage, until every voter keeps up or their disks are tight** | Chosen. It logs nothing, and delays nothing while all members are up. |

A new leader cannot tell replaced garbage from overwritten garbage, so it holds both for files that still exist. That is about 45 s of overwrites for each failover, and only while a member lags.
A disk is tight with under an eighth free. *Full* would be too late: it leaves at most 256 MiB, and a writer that is refused does not wait for this room. The eighth is a judgement, and was not tuned.

The first version held objects at level 5 too, where no disk is ever tight, and [filled the disks](bugs/level-5-holds-replaced-objects.md).

**Costs.** While a member is down and has no successor, a migration frees no room and a narrowing does not end.

**Left.** The old objects are gone if the remaining disk is an old copy, or if their disks became tight. Only a backup helps then.

## One pass of collection

Each object server reports the epoch under which its last whole pass of judging began. After `shoal resume-collection` or a repair, the managers hold kept files until all servers that are up have passed that epoch.
That takes 9 to 18 s on small disks, by the rounds' period. A refused writer waits meanwhile.
