# Dating writes

**In force** from level 6 on.

**The problem.** A program wrote a data file and then its index, and closed the index first. In 26 to 119 of 1,500 pairs the index was the older (a tester's figure, release 0.5), so workflow tools ran a step again.
A commit told [the age of its last write](bugs/close-moves-mtime.md), and the shard subtracted that from its own clock. So each time was late by its own commit's way, and by its own shard's clock.
The missing invariant: the time of a write must be read when the write is made, from a clock that does not go back.

| option | what speaks against it | tried |
|---|---|---|
| Commit a file before the next one is written | A commit at each change of file, and no help between nodes | no |
| Store the client's wall clock, as Lustre does | Shards date creates and `touch`. A node that is 0.2 s ahead would put its writes after later ones of those, and a node that is a day off would store that. | no |
| Send the client's clock, and cap it at the time that the age gives | The cap is by each shard's own clock, so a skew of a millisecond between two shards reverses a pair again | no |
| **The client's clock, checked against the shards' answers** | A client's clock drifts between two checks | chosen |

**How it works.** An open to write, a create and a commit each tell what the shard's clock read during the request. If the client's clock does not fit that, it is set. Its dates never go back.
Where all clocks agree nothing is ever set, and all nodes share one time. The commit carries both the date and the age, and the shard takes the date only if the age makes it likely.
A create and a commit already had the shard's time, as the file's change time. So a checkpoint sends no further request, and about 14 more bytes in each commit.

**A wrong guess.** The shard first took any date from 30 s before to 1 s after the time by the age. The simulator's clocks drift by 5%, and `a_late_commit_of_an_earlier_write_changes_the_time_and_does_not_turn_it_back` found a time 0.54 s in the future.
The window is now 5.4 s before and 0.25 s after.

**A second wrong guess** was that checks at opens and commits would do. The clock runs by the monotonic clock, so [it missed a step of all wall clocks](bugs/stepped-clocks-backdate-a-write.md). After a step of its own wall clock a client now sends no date until the next check.
It also drifts, so a date that was read over 5 s after a check is checked again before its commit.

**What it does not order.** Outside that window the age counts, as in release 0.5. That takes metadata servers whose clocks differ by over 0.25 s, or one copy of a commit that is on its way for over 5.4 s.
Two nodes' writes are in order if they are further apart than those nodes' errors. Such an error is the servers' skew, a message's way, and the node's drift since its last check.
