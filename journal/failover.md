# What a silent death costs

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

**What is left, and why it stays.** None of these was built; the gains are reckoned.

| way | gain | cost |
|---|---|---|
| Count the 1.1 s from the end of the old leader's lease, not from the election | 0.3 s | Voters must report their promises, in the code on which every cached answer rests. |
| Narrow the timers to 1 to 1.25 s | 0.1 s | Twice the split votes, at over a second each. |
| End clients' leases with their leader's own, and wait for none | 0.5 s, as the relay's 1.8 s then shows | Leases of 0.7 s, so more renewals from every client at all times. |

Against a limit of 5 s none pays. In the storm on one machine, the slowest create is no later with a death
than without ([the runs](../docs/reliability.md#the-scenarios)).
