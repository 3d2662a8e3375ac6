# Corner cases of the design, as of release 0.3

**In force in part.** Later cures have changed some of these cases, and the preload library [makes no file](socket-makes-nothing.md) any more.

The [design pages](../docs/design/architecture.md) now give each mechanism's invariant, and leave out its corner cases and thresholds.
This page keeps those passages as release 0.3 worded them. Most still hold, but the code has the last word. [The index](README.md#older-words) explains the older words.

## Sessions

- A client applies with a random nonce, which is logged. A repeat gets the same session, also from the
  next leader. Once the first is logged a repeat waits for no other entry, so slow disks only delay a session.
- Managers and proxies take a client's handshake only when they have seen to their other work. A
  client that meets silence tries the next manager, and waits twice as long.
- A session's heartbeats go to its relay, which passes them on in bulk and answers with what has changed in the map.
- The managers count silence only while they hear at least half the relays. Relays that go unanswered
  tell each other so. If they are a majority, their sessions are safe and stay where they are. If not,
  the sessions move to other relays.
- Only a session for which no relay has vouched in 5 s sends its heartbeat to the managers itself, and
  waits 15 s in their line. It does so on a thread that has nothing else to do, so a client that is only busy is not evicted.
  That keeps it for 60 s at most: a session that reaches no metadata server can neither use its locks nor give them back.

A mount that has stood still for 20 s may have been evicted unawares. For 15 s after it wakes, its changes wait for the answer to a heartbeat, vouched for or not,
so that they begin in the next session. A file lock that was asked for in a session that has ended is asked for again.

A node that takes no lock has no barrier. So from level 3 on a shard logs a change only within 2.7 s of sending a heartbeat that the managers have answered, as they do without it only after 3 s of silence (`shard::unfenced`).
Failing that it **challenges** the session, whose answer is good for as long. The session first has each shard of its file locks keep them for 3 s, which one that has its fence refuses. Meanwhile a query waits for what was in the log when it came.
A change that no program can see, as a sweep or a compaction, needs no challenge.

## Requests and cache locks

What a client knows of a directory's stripes is a hint. A shard that no longer holds a name answers `Moved`, with the
stripes. "Split" never goes out of date. "Not split" does, so a client that has not heard it within
the last lease sends *one* request to that directory, and holds its others until the answer comes.
A lookup or listing in a directory that 32 sessions have just used does not count as hearing it.
After half a second it also asks another shard for its stripe, in case the home is dead.

A create or removal that the client's cache shows to be futile is refused there, and neither sent nor logged. The `EEXIST` of a
`mkdir` or `symlink` comes with a lock on the name. One user's equal creates, links, removals or changes of attributes share
a request, if it leaves after they all began: the others count as repeats at the same instant.

Three rules only save requests or memory:

- A client that is using its cache renews its leases every half second, with one message for all shards. Its relay sends each
  shard one request for all its sessions, and each session one answer. That echoes the time of sending, from which the leases run.
  Nobody repeats a renewal: a lapsed lease is renewed by its next use.
- A shard has room for a million locks. When three quarters are taken its grants say so, and a client
  then gives up more of them than it gets, least recently used first, down to 256.
- A client that roams a tree asks for a small directory's subdirectories along with a lookup. They
  come under one lock, which only the removal or renaming of one of them recalls.

A directory's home recalls those locks *after* its move or removal has applied, and the mover is answered only then. If another shard took the request, a home with watchers says so in its vote, and holds back its
acknowledgment of the commit, for which that shard waits up to 2 s. A home without them takes none until it has the outcome. The mover's own locks are spared. For those, and when it has given a file to a user, a mount sends an `Alert`, which does the same. A watcher
first puts its kernel right, and then gives the lock back in the request that takes it again. So the call returns once all watchers know, or
after a lease. A watcher also looks whenever it has lost its lock, and every 5 s. It may need new watches before it can answer, so a shard
notes those of a session that owes an answer, though it renews and grants nothing.

## Write locks and transactions

Three rules keep late messages harmless:

- A release ends only grants up to its stamp, and only under the leader that made them. The client ignores such a grant
  if it comes later. It waits up to 250 ms for a grant that its recall has overtaken, so that each grant gets used.
- Each spell as a writer has a **generation**, which the client chooses. A deregistration ends that one and no later one.
- The log gives each registration a **fencing token**, and refuses a commit whose token has ended. A client whose commit has failed deregisters instead of
  releasing, so that commit cannot land on top of the next holder's.

Changes that commute share their claims: links to one file do not wait for each other, nor do its unlinks, nor
refusals to remove one directory. A
prepared link is reserved in the inode, so that a crowd of them stops exactly at the limit. A link's first
attempt asks nothing of the inode, and expects a regular file that has room.

Requests to remove one directory, or to set a split one's attributes, stand in line at their coordinator. A transaction's
outcome is also that of the equal requests, of the same user, that were waiting when it was decided. Each logs it as its own.

## File data

No call stays with a server for ever, be it a client's, repair's or `fsck`'s. It is given up once that server has answered the caller nothing for 65 s, or for 10 s
if the map calls it down.

An attempt that a server has failed waits for its other fragments, up to those 0.6 s, and the next asks for credit.
So a crowd that fails sends no faster than one that succeeds. A server that has restarted is no longer avoided.

| A file's unflushed bytes join a pack if | since |
|---|---|
| they are too many to be inline, and at most 1 MiB | inline bytes need no new connection and are read with the inode; more fills fragments by itself |
| the pack comes to 32 KiB, and there are servers for a code | copies would save nothing |
| they are one run in the first segment, and the file has no layout | whoever empties the pack looks only there |

A pack that meets trouble is written again as a pack, and waits out an outage as one. Its files become objects of their own
only if it fails for good, if a few servers are lost or slow and the rest are too few for a code, or if for 8 s some have answered and too many have not.
Objects of under 1 MiB keep to the same servers until they add up to a full one, so they share connections and syncs.

Commits reach the shards as the uploads end, a few at a time. So a commit may **linger** at its
shard for a sixteenth of the time that it has waited for its objects, up to 100 ms, and all that come
meanwhile share one entry of the shard's log. Any other change takes them along at once.
`benchmarks/checkpoint-bytes.sh` measures what a rank costs.

The reply to a commit names the segments that it took past another 1,024 extents or 256 KiB inline.
That writer rewrites their runs of extents under 256 KiB, if that leaves a fifth as many or frees
inline bytes, and commits the result unless the segment has changed meanwhile, other than at its end.
It does not begin if another writer has been there since its own commit.
It compacts before its `fsync` or `close` returns, so the writers that scatter
a file are the ones held up. Holes stay holes, except that in a segment of over 65,536 extents those
of up to 4 KiB are filled with zeros. A segment must fit in one message, so a commit that might take
it past 16 MiB of extents (some 380,000) is refused. Its writer then compacts the segment itself
and sends the commit again. Inline bytes are refused from 512 KiB on, before they are logged, and their writer makes them an object.

An object's space comes back only when no extent refers to it. So the reply to a commit or a
truncation also names objects over 64 KiB of which it left less than a quarter in use, and the caller
moves that rest too, in the segments that it touched. After a truncation it then commits its session's
writes to the file, and abandons whatever the move stored in vain.

## Object servers

The **index** is one file: a sorted table, and behind it a journal of what has changed since. Memory
holds the first key of each page, and the changes; once those are a 32nd of the table, it is written
anew. A fragment is punched only after the journal says that it is gone. A start reads the journal, and
searches the files that were still open. It checks their last batches byte for byte, so a write
torn by a loss of power is never taken for a fragment.

The index only saves time. If it is damaged, or a full disk cannot take the journal, it is thrown away
and made again from each file's table of contents. A store of under 4,096 fragments may have none.
The name of an empty file records the format, the cluster and the server, and a disk with another is refused.

A server leaves 2% of its disk free, up to 1 GiB, and room for the next index. It stores no more than `capacity_bytes` if its
configuration has that. Past either it refuses puts, but for those that empty packs, which get 1% more, up to 512 MiB. The map marks it full a little earlier.

- **A writer** takes no more positions of one domain than the object has parity. With one parity fragment it keeps to the group's
  **head**, the first three positions. When the promise grows, so do all groups' epochs, and a writer with an older map is refused.
- **No move** makes a third position in a domain, or a second of the head. The managers do not know a group's objects, so this keeps all that it may have.
  If no outsider can take a position of the head, a later position's owner does, and is replaced in turn. A drain with no such move waits.
- **A server that is gone** is rebuilt in a crowded domain if there is no other. Its position is then **exiled**: the cluster is not healthy, and the server
  cannot be forgotten, until it is back or another has made room. If too few domains are left for a code, writers count such a position only in the domain that it came from.

A group that grew wide in under three domains may stay crowded, and writers then take only a part of it.

An object that survives less is **exposed**. It was written in under three domains or on one or two servers, or by a release before level 3; nothing tells these apart.
Each server knows the placements of what it holds, and holds them against every new map. It counts exposed fragments among those that it has to rebuild, so the cluster is not healthy.

- The owner of the first fragment compacts the object's bytes into new objects, once all servers are up and none is catching up.
- If a writer changes the segment meanwhile, the copy is committed without the bytes that have changed.
- If a move exposes an object, the heir does that at once, and has not caught up before. So the former owner keeps its fragment, and a drain is not over.
- That takes no more at a time than emptying packs does. It waits while a server is full, or its own disk has under 5% free.

- Stand-ins are let in only while every group could lose them all: as many as there is parity, or one failure domain. For one that is not in yet, the owners that have been silent since it came count too.
- Otherwise they are **barred**, also those that were in. They take no fragment and count as down, until their own disks are back or an operator vouches.
- A server that starts takes no fragment before its first heartbeat is answered.
- If the managers are away, the metadata servers tell it the age that they last heard from those. It waits for the first to do so, and takes nothing if any knows a later one, or if its disk is empty.
  They save the ages once a minute, and when the managers fall silent.

A pack is dead once all its shares are. The sweep of a share deletes nothing, but has the pack's holders ask again, until they find one
that is live. The holder of the first fragment, its **keeper**, asks about all. If over half of the bytes are dead, it compacts the files that
are left, as a client would, into one new pack if they come to 32 KiB. That changes no times and takes no lock, and gives way to a writer. It leaves
them where they are unless they would take less of the disks than the pack does, in whole pages and with their redundancy. So a pack
of which most is deleted is gone after twice 45 s, and one that stays holds at most twice what its files put there, or no more than they would take by themselves.

For those 45 s both are on the disks. So a keeper has no more under way than a quarter of its free space, and 1% of its disk that only such puts may use.
Full disks thus empty their packs in rounds, each larger than the last.

A put that arrives after its delete is a new fragment, and is judged. So are all of a group's after
a survey, which covers sweeps that a server missed, and all that the scrub passes.

### `healthy`, and `shoal fsck`

`shoal status` is healthy only if every owner has just reported, none is catching up, no group awaits
an audit, has a position in exile or is more crowded than it need be, and no server knows of a fragment to rebuild or hand over, or of an exposed object. It cannot know of rot that nobody
has read yet; `fsck` finds that.

## Replicas

In a **surge** (5 MiB of log a second) the CPU goes to the leaders, and the disk to the log. Followers sync
and acknowledge as ever, but apply afterwards, or when their leader has been silent for 300 ms, which
is long before an election. Giving the overlay to RocksDB, flushing it and freeing the log wait too.
All this ends at a lull, after 6 s, at 144 MiB for one group, or at 1 GiB for the server (a sixteenth
of a small disk).

A replica that is not in the newest membership stays in doubt, so it neither votes nor follows. It answers a candidate
with that membership: one who holds the entry learns so that it is committed, and needs the vote no more.

**The price.** With one member gone and another restarted, the group waits, and `shoal status` says
for whom. `shoal server vouch` ends the wait, on the operator's word that the remaining disks are
current. If that word was wrong and the third member returns with more, it gives up its copy. If the only
copy left is one that missed a move, it certainly lacks acknowledged entries, and those who have left never elect it.

| who has gone back | witness | what happens |
|---|---|---|
| a shard (from level 3) | The managers. Each heartbeat tells what the server's leaders have applied, and its answer the latest of each shard. They log that once a second. | No log that lacks the entry stands or gets a vote, and a leader that lacks it steps down. A server that starts elects nobody until its first heartbeat is answered, or has failed: after 2 s, or 10 s if managers run and have no leader. It waits for good for managers that have gone back. |
| the managers | The servers. A heartbeat shows an epoch, a version of the fences, sessions and shards, and the managers' **clock** as an object server has it on its disk. | A new leader changes nothing until it has heard half the metadata servers, or one and waited 3 s. It answers none that has just started until it has heard half the object servers, or waited 3 s. While any has seen more than it has, it gives no orders and no sessions, and from level 3 logs that for its successors. |
| object servers | The managers, by the same clock. While they are away, the metadata servers. | Too many at once are barred. |

The clock is a count in the managers' log, from level 3. It ticks about once a second, and only while object servers report.

One fault can strike all three members, and pass. So what is in `damaged/` is kept, even on a full disk, until every replica on the server
is whole or is being sent a table. If it was set aside for `EIO`, and some replica is offered nothing, the server tries to read it every
10 s or so, and puts it back once it can. Some groups may have gone on meanwhile, so the old log and table are first read whole, and given what the present ones
hold that is later. That waits for room for the copy. A part that is set aside again gets a number, and replaces nothing.

The table keeps open half of the files that connections leave to the process: 350 at a limit of 20,000, and a 64th of a larger one. Each
flush leaves a file of large values. When those are 64 more than four times what the table's size needs, they are copied together.

| available | what happens |
|---|---|
| Under half of the disk | One group at a time stages a snapshot. |
| Under 3 reserves | No snapshot is staged for a learner, or beside an old table. A member drops its old table and the committed part of its log, and borrows, unless even all its tables' room would be less than a reserve. A learner waits, and `shoal status` says that it waits for its disk. |
| Under 2 reserves, until it is 2.5 again | The disk is *short*. The reserve is released, and the leader hands over. The server compacts its table and frees its log, and shows as 100% full in `shoal df`. If the voters that answer and have room are no quorum, the shard answers `ENOSPC`; deleting still works. |
| Under one reserve | Not even a voter's only table is staged. It tries again after 15 s. |
| Under half a reserve | The disk is *full*. It takes entries only while its group commits nothing without it, keeps no log for others, and allocates none ahead. |

The managers give a new seat to a server that seems to have room for it, if there is one.
Where the leader or a member is short, no log is kept for that member once it has been behind for 30 s. It gets a snapshot, which holds nothing that was deleted.
To free deleted rows, the table's files that are wholly dead go first. Others are copied only if there is room for what lives in one.

RocksDB flushes all that it holds or nothing. So while space is short it is given a MiB at a time, and only what it can flush. A log that has filled
its disk goes into the table in that way, the oldest file first, and each file that is freed makes room for the next. If that has stood still for
20 s, the groups apply the rest in memory and serve from there, until enough of it has been deleted for the remainder to fit.

Such a table is *wedged*: deleting older rows frees nothing, since those deletions can only be saved after the rest. So it is replaced. A wedged leader hands over to a member with room, or else
with a lower id. The follower with the highest id, if it is wedged, takes entries last. Once its group has gone on without it for 30 s, it holds nothing that a quorum of others lacks. It drops its table and borrows the leader's, which is without what was deleted.
Until it is back the other two are needed, so only one goes at a time.

The membership is kept in the table, so a borrower is no witness to it. Its answer counts only if a sound member's log is as long as its own. Otherwise
those in doubt wait until it has a table, as they do while another member is empty.

## The preload library

The call takes effect in the daemon. The library fetches the file only from the directory that the daemon names. If the path no
longer leads there, or the directory has been removed or shut, a new file is fetched by a name that is private to the thread. If the
mount's root is shut too, the daemon looks that name up for it, and passes it an `O_PATH` descriptor. For an old one nothing has been done yet, and the kernel makes the call anew.

The daemon reads the thread's table of mounts, and declines every name on which something may be mounted. It reads the table
again when that changes. A change to a mount of this file system, or to the thread's groups or capabilities, ends the connection, and the library has itself vouched for again. In a user namespace
one can hide mounts from the table, which is why the socket serves none.

The daemon reads the thread's ids, groups and capabilities for each request, so a connection also ends with its thread. It serves root only while that may override modes
(`CAP_DAC_OVERRIDE`, `CAP_FOWNER` and `CAP_FSETID`). A root without them goes through the kernel.
