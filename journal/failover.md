# What a silent death costs

**In force in part.** [A failover in a second](failover-in-a-second.md) replaced its waits, and [credit](credit.md) its rule for data. A dead home still holds up no whole directory.

**The question.** A shard whose leader dies without a sound stalls for over two seconds. Is any of that
avoidable?

**Measured.** Eight metadata servers on one busy machine (load average 19 to 28), 64 clients, 512 creates
a second in one directory. One server after another was stopped for 4 s, 16 times. Nothing failed.

| who waits | for | why |
|---|---|---|
| A client whose relay died | 1.8 to 1.9 s | Its patience with silence. |
| A change on a shard that it led | 2.14 to 2.53 s, median 2.3 | The sooner of two timers of 1 to 1.5 s, an election, and 1.1 s for the old leader's leases. |
| The same, when the server is back and is handed its shards | 1.05 to 1.11 s | The leases again. |

The first two overlap, and the times leave nothing for finding the new leader: relays repeat at its word.
The first series, with deaths 9 s apart, did find something avoidable ([connections.md](connections.md)).

## Where a storm's time went

At first none of this seemed worth shortening against a limit of 5 s. But the recovery storm kept that
limit by only 0.1 to 0.4 s. Its creates and closes, counted for each fifth of a second, gave this
picture of a run on one machine:

| from the barrier | what happens |
|---|---|
| 0.6 s | The server dies. |
| 1.3 s | The live shards have answered. **Then the machine idles**: the relays see unanswered bursts, take that for a storm, and hold data back. |
| 1.7 s | Data has waited its longest, and flows. From here on the CPU is the limit. |
| 1.7 to 2.0 s | The elections. On a busier machine one split its vote, and was over only **2.5 s** after the death. |
| 2.4 s | The dead relay's clients move. |
| 3.0 to 3.6 s | The old leases are over, and the last creates compete with the closes. |
| 4.3 s | The last close. |

Four things were changed.

1. **The wait for old leases counts from the end of the old leader's own** (ec02eb1), and not from taking
   office. Each vote says how long ago its voter's promise ended. Every cached answer rests on this, so the
   seeded tests of a group now check it against each earlier leader's last read. Of three ways to get it
   wrong they caught only one, and the other two got a story of their own. Under the steady load above,
   the slowest create now took **1.95 to 2.04 s** in 8 deaths, at a load average of 35.
2. **A tie is broken at once** (the same commit). The candidate that the other can vote for stands again in
   0.2 s, which is over before the leases are.
3. **Data goes in once the creates stand still** (f240eac): when few of each burst are left, and none has
   been answered for 0.1 s. Both conditions are needed. A starved cluster may be silent for that long too.
4. **A dead home does not hold up a whole directory** (ed1a7c3). In about one storm in eight, half of all
   creates waited for the failover, and not a fifth. That is what a dead home would do, as clients ask it
   whether the directory has split. They now ask another stripe after 0.5 s. The simulator shows the
   stall and its cure; the storms were too few to show the gain.

| on tmpfs, taking turns, load average 5 to 22 | slowest create | slowest close |
|---|---|---|
| before | 3.61, 3.52, 4.77, 4.16 s | 4.31, 4.28, **6.25**, 4.75 s |
| with 1 to 3 | 3.04, 3.54, 4.07, 2.71 s | 3.78, 3.93, **5.33**, 3.44 s |

The third pair ran on a busier machine, and the 5.33 s is one of the storms of point 4. Eight later runs with
all four changes, not in turns and beside other work, closed in 4.0 to 6.0 s, and three missed the limit.
With two thirds of the cores taken by other work, every build missed it, at 7 to 9 s.

**A wrong guess** was that the wait for leases mattered most. With 1 and 2 alone, seven storms took 3.9 to
6.0 s to create, and five without them 3.7 to 4.5 s. The slow ones were slow before the election too, so
other work on the machine drowned any gain. The third change showed in its first run.

**On one disk for all servers** the slowest close took 6.2 and 6.5 s, against 6.2 and 9.7 s before. Seven
writers that only sync the logs' 4.3 GB took 2.7 to 3.6 s on that disk, and the tables write it all again.
No faster failover can mend that, but [putting the tables off did](one-disk.md).

## What is left, and why it stays

Neither was built then, and the gains are reckoned. The first [has been since](failover-in-a-second.md).

| way | gain | cost |
|---|---|---|
| End clients' leases with their leader's own, and wait for none | 0.2 s, as the relay's 1.8 s then shows | Leases of 0.7 s, so more renewals from every client at all times. |
| Make changes during the wait, and only hold back their answers | The backlog's 0.5 s | Reads must wait too, after every handover. |
