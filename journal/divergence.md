# Replicas compare digests

**In force.**

**The problem.** After [a flipped bit](frames.md), replicas held different bytes for one file while `status` said healthy,
and what a reader got depended on who led. Checksums on frames close that door. Bad memory, and a bug that makes applying an entry depend on
more than the entry, are others. Nothing would have noticed any of them.

| option | finds | costs | verdict |
|---|---|---|---|
| A chained hash of the entries | different logs | next to nothing | Blind to a wrong apply and a rotten row. |
| A running hash of the writes | those, and a wrong apply | a hash for each write | **Built.** Blind to a rotten row. |
| A sum over the live rows, kept current, and a scrub against it | all three | a *read* of the old row for each write | Not built: that is on the create's path. |
| Hash the whole table at a logged position | all three | a snapshot held for as long as the table is large | Not built. |
| Hash one slice at a logged position | all three, slowly | 1 MiB read every 2 s | **Built**, and added to the running hash, so there is one digest and one rule (62255e0). |

The running hash is stored with the table's position, so a wrong write stays visible through restarts, and after the row is overwritten.
The slice is hashed on another thread: a scan sorts the overlay first, which after a checkpoint is all of its rows.

**Its cost.** The `burst` example, a million creates of four writes each, five times in turns on a crowded machine: 4.3 to 4.8 µs of CPU for each without the running
hash (median 4.4), and 4.4 to 5.4 with it (median 4.9). A whole create takes 27 µs or more. An idle group now syncs one small entry every 2 s.

**Who judges.** Each member sends its digest to all, and judges only itself. So no message can order a table dropped, and a leader that is wrong needs no special case.
The cure is the one for [a damaged table](damage.md), with one step more: the log is cut through the check. Otherwise a bad *entry* would stay, to be sent to a follower.
Emptying the log too would have been simpler, and would have lost the acknowledged entries that only this member and one other hold.

**What we got wrong.**

- Checks first ran whenever there was a leader. An old test then failed: in an idle group, a member that was cut off no longer had the whole log, and could not be
  elected. Checks now wait for every voter, which loses little, as two members alone cannot tell who is wrong.
- We expected `status` always to name the culprit. A leader with a small table is rebuilt and elected again so soon that it may never show there. The counter, its alert
  and the logs keep the news.

Healing would hide our own bugs, so in the simulator any difference is a panic.

**Left open.** What a leader answered or logged from a rotten row stays. A member that was sent a bad table agreed with its sender, and the two [outvoted the third](bugs/copied-table-outvotes.md).
