# Cache locks and leases

**In force in part.** Cache locks and leases stand. The rules for finding a live writer gave way to [write locks](write-locks.md), and a lease now [ends with its leader's](failover-in-a-second.md#leases).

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
client that has a file's attributes cached may see an older access time than the server has, until
its next lease ([local-users.md](local-users.md#an-access-time-that-never-showed)).

**Write locks are shared.** They exclude nobody. They only record who must be asked to commit
before another session's `stat` is answered.

**A change to a file lock is never given up.** Any other change fails after 120 s, and may yet be applied
later. A late unlock could end its owner's next lock, and leave two holders. Ending the session instead
would drop every other file's unflushed writes. So the call waits for its shard, or for an eviction; the
price is that it can hang for as long as the shard is down. This was reasoned, not reproduced.

## A new leader does not know its writers

A test by hand found that a `stat` just after a failover missed a live writer's unflushed bytes, which
`docs/use/semantics.md` says it sees. `Write` locks are not logged, and the writer takes its lock again only once it
hears of the new leader. Changes had always waited for the old leases, but reads had not.

Logging the lock would put a sync in every open for writing. Instead a file's readers wait for a lease after the
leader takes office, and nobody may cache an inode meanwhile. **The price** is that second, on that shard, after
every change of leader, planned ones too.

## Whose silence is it?

That cured kills only. After a *silent* death the `stat` was still wrong in 14 of 24 trials by hand. A writer renews
its lease of 1 s every 0.4 s, and gives up a silent relay after 1.8 s. So to every shard a writer whose relay has
died looks exactly like one that is stuck, and a stuck one must not hold anybody up for 2 s.

| way | why not, by reasoning |
|---|---|
| Send a late renewal by a second relay too | It must leave 0.2 s after the first, to leave time for a dial, a recall and a commit. In a checkpoint most answers are later than that, so thousands of writers would dial just when the servers are busiest. And a hedge that is late itself is a wrong answer again. |
| Wait 3 s for every silent writer | A stuck client would cost its readers 3 s. |
| Count only recalls that a relay has passed on | A closed file's lock stays with the shard until its client's next request. Reading a checkpoint back would then send a recall for most of its files, where now a lapsed lease ends them unasked. |
| **Ask the relays** | Chosen. |

Before a shard gives up a writer, it needs every relay to have answered a **roll call** made after that lease ended
(`locks::roll`, `relay::attendance`). That takes one round trip, and one call settles all leases that had ended by then.
While a relay is missing, the writer has 2.2 s more, and is sent recalls. A new leader's wait for unknown writers
ends by the same rule. The roll is called only while somebody waits, so never in a checkpoint, and at most ten times a second.

Three details were not in the first sketch:

- A writer also lost its `Write` lock when somebody recalled one of its *names* during the gap, as that voids the whole
  lease. So `Write` locks now outlive such an epoch, and the change does not wait.
- A relay that wakes from a pause would answer the roll before it had passed on its sessions' renewals. It now notices
  that its tick is late, and keeps quiet for half a second.
- A relay that has hung up is not waited for, since its sessions know too. Otherwise a kill would cost as much as a silence.

In the simulator (`sim/src/writers.rs`), each server of six clusters was struck in turn. A writer had files on every
shard, and a reader asked for them 0 to 2 s after the fault:

| the server | wrong of 504, before | after | slowest answer after the fault, before | after |
|---|---|---|---|---|
| stops for good | 79 | 0 | 2.60 s | 3.31 s |
| stops for 1.2 s | 52 | 0 | 2.37 s | 2.38 s |
| is killed | 0 | 0 | 2.60 s | 2.60 s |

**The price** is in the first row: after a silent death, a `stat` or open for reading of a file on that server's shards
waits until about 3.1 s, and not 2.3 s. Creates, closes and lookups of names wait no longer than before.

**Not cured:** a writer that the network parts from a relay that lives, or whose relay it parts from the shard and not
from the writer for over 3 s. Those count as out of reach. In the same simulator, a server that is cut off from
everybody for 0.9, 1.2 and 1.8 s gave 35, 25 and 14 wrong answers of 504, and for 5 s none:
it is back in time to answer the roll, before its sessions are heard. Cut off from the other servers alone for 5 s, it gave 144.

## A writer in arrears

A review of the roll call found four more bugs, each now a story in `sim/src/writers.rs`. The first two need no fault, and were
as old as the `Write` lock. Every test had followed *one* file of a writer, and the random workload does not judge unflushed bytes.
Both come of the rule that a session which owes an answer gets no grant.

| bug | before | cure |
|---|---|---|
| A reader goes through 200 open files of one writer, as `ls -l` does. The writer nearly always owes an answer, is never renewed, and is dropped as silent. | up to 110 of 200 sizes were 0 | An answer counts as a sign of life. Not if it passes over an older recall, or one stuck commit could hold a reader for good. |
| A writer appends to 8 logs that are followed. While it owes one it is refused the lock of the next, and writes without. | 24 to 61 of 320 sizes were stale | It gets those locks, in a grant that renews nothing. Recording them without telling it would have needed no change of the wire, but nobody would have given them back. |
| A shard's thread is starved while its relay runs. A `stat` is ahead of the renewal in the queue, and every relay answers the roll. | 48 of 504 wrong after 1.1 s | A shard that has not served for 0.4 s excuses those who fell due meanwhile. |
| A server that was forgotten runs on. It announces itself, is never called, and so is always missing. | a stuck writer cost 3.2 s, for good | Only servers on the map are awaited. |

**A handover had too little time.** A new leader counted its unknown writers' detour from the end of the last one's office, which suits a
death. After a planned handover that left 2.2 s in all, too little if another server, the writer's relay, fell silent just then. In the
simulator 4 of 504 looks missed the writer, for each moment within 0.6 s. After a handover they now have the full 3.3 s. Two servers that
*fail* within about two seconds of each other should still be able to cause it; that was not tried.

## Judged at last

So unflushed bytes got a judge of their own, `shoal check live-writers`. Its first two runs found three more wrong answers, 4 in 209,000 looks, and
its third two more, 189 times in 20 s.

| bug | cure |
|---|---|
| A commit was under way at a handover. Its writer did not take the lock again, and the new leader freed the reader just before it had synced the commit. A slow disk did the same with no handover. | A reader waits for the commits that the shard has in hand. Waiting half a second longer would have cured only the first. |
| A new leader let a write begin while a reader still trusted the last one's lock on the inode. | A write waits for those leases, as a change does. |
| A writer asked for its lock again before its release had arrived, was refused twice, and wrote without. | The shard holds that request until the release has come. |
| Five clients followed one file. Each grant was called back before the write could use it, and after two the writer went on without. | That write is committed before it returns. Asking until it has the lock could starve it. |
| While one reader's recall was out, another's lookup got the inode's lock with the old size. | A `Write` lock stands against that until it is back, and not just until it is asked for. |

All came of one comment of ours, that the lock is "for readers, not for safety". So we had been content with nearly always.

Its next run found one of another kind, in 20 faults but needing none: a read on the writer's own mount ended in a block of zeros. It had taken
the unflushed extents and then the size, with a write between the two.

That made us try several threads of one mount on one file, which the simulator cannot. It gave two more, about 190 times in 25 s, and after
the cures none in 355,000 looks. A `stat` or `open` could be overtaken by another thread's commit *and* its close, so that the writes were
neither in the answer nor unflushed; a session now remembers its latest commits (`file::latest`). And a `stat` took the larger of another
client's appends and its own under way, not their sum.

## Ask first

**The problem.** On a machine whose host took a third of its CPU, two tests failed with no fault: a `stat` missed a live writer. We had
written that off as a departure. With processes stopped at random for up to 1.2 s, one run in 16 failed so, and showed how. A writer whose lease had lapsed
was given up *without being asked*. But a lapse proves little. The writer may have woken a moment ago, or be in a `close`, when it renews
nothing. And one that was asked had only the rest of its lease to commit, however much it had written.

| way | verdict |
|---|---|
| A longer lease for writers | It moves the limit, and cures neither the waking nor the slow commit. Not built. |
| The relay judges silence, once for all shards | A busy client goes straight to the leaders, and so has many relays. Not built. |
| **Ask, and count silence from the asking** (`locks::silence`) | Chosen. Any word counts, so a slow commit costs its reader time and not the answer. |

A stuck writer now costs 1.5 s, not 1.1. Each shard would have paid that again, so the first to find out tells the others.

**Closed files.** We had not asked because a closed file's lock stays with its shard until the client's next request. Now the commit of a `close` takes it
back. That leaves files that were never written, or were synced before the close. We built both ways for those, and ran checkpoints of
403,200 empty files from 19,200 clients, which are read back at once. One machine, in turns, nine rounds each; its host took about 6%.

| median (range) | server CPU for a create, µs | slowest create, s | read back, s |
|---|---|---|---|
| before | 62 (53 to 69) | 1.30 (0.98 to 1.56) | 1.42 (1.16 to 1.69) |
| tell the shard a second after the close (efedaad, removed in 599eec1) | 74 (62 to 79) | 1.24 (1.09 to 2.19) | 1.40 (1.18 to 2.04) |
| **let the reader ask** | 64 (53 to 74) | 1.34 (1.09 to 1.58) | 2.23 (2.01 to 3.41) |

We had guessed that the telling would cost 2 µs. Every such checkpoint would pay it, while the asking is paid only by who reads within 5 s. With files of 4 KiB, which
have no lock left to tell of, a build just before the second row could not be told from the first: closes 4.08 s against 4.01, read back 3.73 against 3.67.

**A review of the first version found seven bugs, and an eighth in their cure.** Each that is cured is now a story in `sim/src/writers.rs`, or a test of the table.

| bug | cure |
|---|---|
| Two writers changed 1,200 of each other's files at once. The changes took all the slots, so the commits that they awaited were never sent. The old timeout had broken that after a second; now it took 15. | Some slots, and some of a relay's room, are for commits alone. |
| Twelve dead clients cost one reader 1.5 s each. | Who has not spoken for 5 s is not asked. They can still add up to about 6 s just after their death. |
| So a writer whose renewals were held up for 5 s was not asked either. | A writer with unflushed bytes speaks every 2.5 s, in a message that passes all queues. |
| Word of a writer's silence stood for as long as its close lasted. | A client that finds it has been stopped speaks at once. |
| A new leader never heard of a writer in mid-close: wrong in 7 of 18 trials, and before this work in all 18. | A commit that drags on keeps its lock, **but not in a checkpoint**, where that would be a million requests a second. |
| A close beside an `fsync` never gave the lock back, and a crowded table forgot a writer that was speaking. | Both mended. |
| A writer that is cut off from the object servers costs a reader 15 s for *each* file. | **Left so.** To stop waiting would hide its files that can be committed. |

A second review found two wrong answers in those cures. The 5 s counted from a request's arrival, so a create that took 4 s used them up; now they count
from its answer. And a lock that came after its close was given up though the file had been opened again.

We also reasoned, and did not try, that the first bug can come back when a whole shard or relay is full (262,144 requests).
