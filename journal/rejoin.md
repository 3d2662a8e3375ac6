# Coming back on a disk that may be old

**In force.**

**The problem.** A member that forgets an acknowledged entry can help to elect one that never had it.
In a model of three members, stock Raft lost a committed entry in 18% of random schedules, and a
three-step rule lost none: ask both the others, spend the vote, respect the best log reported (from
the customer's notes, not measured here). That model had no membership changes and no snapshots.
`docs/design/replication.md` has the rule as built. This is how it got there.

**"Ask both the others" cannot replace a dead member.** The newcomer has an empty disk, cannot tell
that from having lost one, and would wait for the very server that it is meant to replace. The rule
had to be restated as what it is for: hear from somebody in every majority that you can have been in.
A replica's own membership may be as old as its disk, so it uses the newest that any answer reports,
and also each membership one change from that, since a change may be committed and not yet known. For
a voter of three this is still "both the others"; for a newcomer it is any two.

Considered and not built:

| way | why not |
|---|---|
| A new member id for each empty disk | An old disk does not look empty, so the rule is needed anyway. |
| Trust a disk that was shut down cleanly | A copy of it is as clean. |
| Keep a boot counter at the managers | They are a group with the same problem, and must be allowed to be down. |
| Let only the leader readmit | When all restart at once there is none. |

**The first version deadlocked**, within the first 150 seeds. A healthy replica restarts, and takes
its floor from the leader's longer log. Then the leader's disk turns out old. No log reaches the floor
any more, and nobody can be elected, with only one disk damaged. I had seen this on paper and judged
it too narrow to matter. The cure was to notice that *any* answers given after the restart make a
valid inquiry: the replica keeps asking until it is whole, and takes the lowest floor. That also let
answers stop waiting for a sync.

**Each step is needed.** One group on five nodes, with crashes, pauses, cuts, stalled disks, moves,
snapshots, and one old or empty disk at a time (`crates/replica/tests/groups/seeded.rs`). Each variant
was a temporary edit, run for 1,000 seeds.

| left out | seeds that failed | the story that fails |
|---|---|---|
| nothing | 0; of 10,000, only seed 2487 (below) | |
| asking at all | 61: 4 lost entries, 57 stale reads | `without_the_rule_an_old_disk_loses_acknowledged_lines` shows it |
| the floor | 150: 14 lost entries, 136 stale reads | |
| forgetting the old incarnation | 86 never recovered | |
| the leader's lease | 154 stale reads | |
| the second answer | not counted | `a_member_with_an_old_disk_waits_for_the_one_that_knows_better` |
| taking the highest term | **0** | `a_member_with_an_old_disk_does_not_go_back_to_a_deposed_leader` |
| keeping a promise across a restart | **0** | `a_restart_does_not_free_a_member_from_its_promise_to_the_leader` |

The last two need three or four events within a second, and the random search never lined them up. So
its passing said nothing of those steps, and each got a story that fails without it.

**Things that the model did not have.**
- An acknowledgment from before the restart can arrive after it. The leader would then tell the
  replica to commit entries that it no longer has, or has other ones in place of. Hence incarnations
  in every message, both ways.
- A removed replica that simply deleted itself would later answer "nothing" to a member whose old disk
  still lists it. So it keeps the membership that removed it.
- Installing a snapshot in place would make a lagging follower an empty one for minutes, and a real
  loss meanwhile the second. Staging costs a second copy of the rows on disk.
- After a vouch, the absent member may have used later terms. A vouch leaps 65,536 terms, so that its
  entries can never pass for the group's.
- A member can be elected with its own removal still in its log. raft-rs lets it lead on and then
  panics (seed 2487, kept in the test). It now steps down.

**A hole that tens of thousands of seeds had missed.** In the whole-cluster simulator, seed 140991 lost an acknowledged
create to *one* old disk. A member that has been removed empties its log, which is a second lost disk of our own making.
It took its floor from two members of the new membership: one that had missed the move, and the old disk. Then it voted
for the first, and the two were a majority of the membership before the move. The floor now also reaches the entry that
made the newest membership. `a_removed_member_does_not_elect_one_who_missed_the_move` tells it in ten lines, and yet the
search of one group had never lined it up.

Whoever reviewed that fix found two more ways to the same end, and told each as a story:

- **A true vouch** zeroed the floor of a removed member that was wanted again. It now keeps the entry that removed it.
- **Two former members, each emptied at any time,** had forgotten their removal, and elected one who had missed both moves. A replica
  with no history now votes only where its placement wants it. Our first cure tested for a known membership and
  did nothing, since the laggard's answer had made them founders again. It has a price: a group of only two voters now waits for good if the one that is leaving is emptied.

Those were three patches for one cause, and by reasoning two ways were still left. So we started again from the cause.

## Those who have left

Raft's changes of one member are safe because somebody in every *old* majority refuses a stale candidate, for ever. That somebody
is often a former member. It throws its log away, and later its disk may be wiped without anyone calling that a fault.

We first wrote the two ways as stories, and both lost data. Writing down why the rule ought to hold gave a third: an emptied former member
need not vote at all to do harm. It is enough that it *testifies*, and so frees an old disk to vote.

| way | verdict |
|---|---|
| A former member remembers where its log ended | Needs a new record, and is gone with the disk. |
| An empty replica is no witness | "I am current, and a member was emptied" looks just like "I am old, and a former member was emptied". The first is common, and would stall whenever all restart. Nothing inside the group tells them apart. |
| An empty replica trusts its placement (the patch above) | The managers may want the old members again, when the new ones die. |
| **A former member never votes** | We had rejected this, as it stalls the group if the leader dies before the rest have heard that the removal is committed. But the former member knows that it is, and can *tell* them. Built. |
| **The managers put each move on the map** | We had rejected a counter at the managers, since they may be away. But a fact that only ever gets newer can be kept and passed on, and an emptied server has to meet them once anyway. Built. |

The rule about placements went, and with it the stall of two voters. A new search has one member miss up to three moves, while those
who have left are emptied or rolled back, and then parts the group at random. Each variant was a temporary edit, run for 500 seeds.

| | seeds that failed | stories of `moves.rs` that fail |
|---|---|---|
| the rules as they were | 19: 3 lost entries, 16 stale reads | 4 |
| without the map | 10 stale reads | 3 |
| former members may vote | **0** | `a_removed_member_does_not_elect_one_who_led_for_a_moment…` |
| they do not tell the candidate | **0** | `a_leaver_tells_the_others_that_it_is_out…`, a stall |
| as built | 0 | none |

So what we had called "narrow, by reasoning alone" took a search that was aimed at it about 25 seeds. Ours had let a
disk be damaged only after *everybody* had caught up, so nobody ever lagged through two of them.

**Review broke the first version within minutes**, which had only barred an outsider's *vote*. It could still *follow* a candidate that
had slept through its own election, and commit for it. An outsider now simply stays in doubt, which is less code. And a true vouch still zeroed the
floor of a former member that was a learner again. The same review stalled a group of two, whose learner outlived the leader's disk with
entries that no voter had; a learner now gets only what is committed.

**Seed 659 of the lost tables** then failed to settle in its minute. Nothing was wrong but time: two lenders in turn were
removed in mid-loan, and each cost 10 s of silence and a fresh start. A leaver now finishes lending first.

### What the review left behind

- **A search that lies in wait** (`ambush.rs`). Each fault follows a change of term or membership within 70 ms, one member sleeps through
  moves, nodes disagree on the placement, and a disk may be damaged as soon as the last counts as sound. On the first version it found
  both losses unaided, but only in 1 and 2 seeds of 800: reading the code had been quicker. As built, 4,800 seeds find nothing.
- **A few seeds miss its bound.** Five of 4,800 seeds had not settled a minute after the faults ended. The four that we traced were sending
  tables of thousands of lines in pieces of 512 bytes over a lossy link, and took 61 to 101 s. In two a handover had thrown a snapshot away,
  so a leader now finishes sending first. Four seeds would still miss the minute (63 to 73 s). For a while the test allowed 20 ms more for
  each line. That hid a real miss, so the minute is back: the seeds of `make test` keep it, and a wide search will fail on those few.
- **The harness had grown kinder.** It now plays the managers' part, and did so for the older searches too. They pass 1,000 seeds each without
  that, and run so again. One older story does need the map, since the rule that it was written for is gone: that of the former members on empty disks.
- **A kept seed guards nothing for long.** Seed 2487 passed with its bug put back, because other messages had shifted its draws. It has a story now.
- **From end to end** (`crates/sim/src/absence.rs`): every shard leaves its founders, who meet again on empty or old drives while the managers are dead.
  A reader is told that its files do not exist if the managers note no moves, the steward passes none on, or the kept map forgets them.

## Timers

We use raft-rs without its timers. Its ticks stop when a process is paused, its jitter comes from the
operating system, and its check-quorum lease counts from when a reply *arrives*. We never tick it, and
use `Raft` without `RawNode`, whose `Ready` holds a follower's heartbeat reply behind its unsynced
writes: a slow disk would have cost the leader its lease.
