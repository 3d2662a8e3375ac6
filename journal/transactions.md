# Changes across shards

**In force.**

**Problem.** A rename can touch five kinds of thing on as many shards: two names, the inode that
moves, the inode that is replaced, and the ancestors of the destination. rmdir, chmod and a listing
of a split directory touch every shard. Each must be atomic, exactly once, and free of deadlock.

## Options

These were weighed on paper. Only the last was built.

1. **A protocol for each operation**, with its own steps and rollback. Seven operations, each in a
   local and a remote form, and each with its own crash points: the most code, and the most ways
   to be wrong.
2. **The client plans**, from its cache, and servers check. It saves a round trip when the cache is
   warm, but puts POSIX's rules where they cannot be trusted.
3. **Plan from facts, then check the facts.** A rule is a plain function. Each fact that it reads
   becomes a step that expects that fact. If a fact is on another shard the function halts, the
   leader fetches it, and the function runs again. One two-phase commit takes any list of steps.

With 3, `rename` is 25 lines and does not know how many shards there are. Three things that the
starting design had as mechanisms of their own fell out of it:

- **No lock on the whole file system for moving directories.** The rule walks up from the
  destination, so the plan expects each ancestor's parent. Two moves that would close a cycle each
  alter a parent that the other expects.
- **A listing's snapshot** is a transaction whose step is "pin". It needed no protocol for holding
  and releasing stripes, nor for a failover in between.
- **A split** is one too.

## What we got wrong on the way

These were found by reasoning, while the design was still on paper.

- **Refusals need the commit too.** The first sketch answered a refusal straight from the facts.
  But with `a` renamed to `b` and back between two reads, the rule sees one file under both names,
  and reports a rename that did nothing as done. So a refusal that used a remote fact is prepared
  like any plan, with expectations only.
- **Refusing every conflict at once starves wide transactions.** A chmod of a directory would never
  find all stripes free of renames. Claims are taken by wait-die instead: the older queues and
  turns newcomers away.
- **A request to prepare can arrive after its transaction is over.** It is then prepared again,
  asks for the outcome, and hears "committed" a second time. Votes are numbered, and a decision
  names the votes that it counted.
- **A rename that only touches a directory's change time still has to claim it.** Otherwise its
  commit can overtake the commit of the mkdir that makes that directory.
- **A deposed leader must not acknowledge a commit** that it never saw prepared, or the coordinator
  forgets the decision and the true leader aborts.

## Cost

The coordinator logs one record, and each other shard two. The client waits for two syncs in a
row. A mkdir is nearly always such a transaction, since directories are spread by hash; its id is
drawn by the parent's shard (`FileId::minted`), which saves asking the home for one.

## A crowd on one name

Renames onto one name must go one at a time. But every loser tried again within 128 ms, so the name's shard spent
its time turning them away: 776 messages between shards for each of 600 renames, in the shard's tests. Now
a coordinator's losers stand in line, and only the first tries. That leaves a rival for each shard, and 14 messages.
A review found that the first could hold the line while it waited for a dead shard, so it now steps out after 250 ms of silence.

2,400 clients and four servers on tmpfs, on a busy machine, in turn:

| | before | in line |
|---|---|---|
| all rename onto one name, s | 15.8, 17.6 | 5.0, 5.5 |
| all link to one file, s | 4.9, 5.7 | 5.3, 4.9 |

Links gained nothing: at 2 ms each they already went as fast as transactions in series can. 9,600 renames took 31 s.
They were later made to [commute](hot-spots.md).

- Not built: a longer back-off. It would also lengthen the wait behind a silent holder, which must stay under 2 s.
- Not built: a line at the name's own shard. It would be fair between coordinators, but needs a timeout for a dead one.
