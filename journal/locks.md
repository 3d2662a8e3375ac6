# Cache locks and leases

**Problem.** Clients must cache names and attributes (a path of depth 4 would otherwise be five
requests), the tree must stay linearizable, and a client that pauses for 40 s must not show.

## Decisions

**Recall before the change is logged.** The alternative, to log first and hold back the reply,
overlaps the recall with the sync. But then every reader of the name has to wait out a silent
holder too, as the new state is there and may not be shown. Recalling first lets readers go on,
without locks.

**One ordered stamp does all the fencing.** Grants, recalls and lease epochs are all stamps of
(term, serial). "Void every lock of this client" is a new epoch, so it costs nothing however many
locks there are, and a new leader's epoch is above everything before it. The protocol needs no
ordered connection, which lets requests take either route to a shard.

**The requester's own locks are recalled like anyone's.** It is tempting to skip them, as the client
will learn of its own change from the reply. But another thread of that client could read the cache
after a second client has seen the change and before the reply arrives. So the client drops what it
knows will conflict and says so in the request, and the server recalls whatever it missed.

**No lock on the attributes of a split directory, nor of one that others are filling.** Every
create would have to recall it. Path walks need only the `Access` lock, which creates leave alone.

**Access times recall nothing.** Otherwise reading a file would recall its other readers' locks. A
client that has a file's attributes cached may see an older access time than the server has.

**Write locks are shared.** They exclude nobody. They only record who must be asked to commit
before another session's `stat` is answered.

**A change to a file lock is never given up.** Any other change fails after 120 s, and may yet be applied
later. A late unlock could end its owner's next lock, and leave two holders. Ending the session instead
would drop every other file's unflushed writes. So the call waits for its shard, or for an eviction; the
price is that it can hang for as long as the shard is down. This was reasoned, not reproduced.

## A new leader does not know its writers

A test by hand found that a `stat` just after a failover missed a live writer's unflushed bytes, which
`docs/semantics.md` says it sees. `Write` locks are not logged, and the writer takes its lock again only once it
hears of the new leader. Changes had always waited for the old leases, but reads had not.

Logging the lock would put a sync in every open for writing. Instead a file's readers wait for a lease after the
leader takes office, and nobody may cache an inode meanwhile. **The price** is that second, on that shard, after
every change of leader, planned ones too. A writer that needs longer to come back is treated like any silent one:
readers see its last commit.
