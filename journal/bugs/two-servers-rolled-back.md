# Two servers that go back with their marks lose recent changes in silence

Rank 1. Breaks P12, P13. Given up.

**How it showed.** It is what the cure of [two old disks](two-old-disks.md) left. A model listed it from the documents.

**Cause.** Only the two servers held the changes, and the managers had not yet heard of them. After the rollback, every server is as it would be had the changes never been made.

**Why no cure exists.** Take two histories, with the third server and the managers away in both. In the first, two servers are copied whole, acknowledge a change, and are put back to the copies, and the client ends. In the second they lose power at the moment of the copies, and no change is made.
P60 and P65 require the acknowledgment. Afterwards every disk and every mark is the same in both, so the servers must act alike in both. The second is a plain power cut, after which they must go on by themselves. So they go on in the first.

**Not chosen.** Having the managers log each change before it is acknowledged would stop all changes while the managers are away, against P65. Waiting for every member after a start is what three replicas do already, and the third knows nothing.
A client that outlives the rollback could show the loss, though not undo it. That takes a position in every reply, and lets any client stop a shard. It was not built.

**Test.** `two_members_that_go_back_unseen_lose_nothing_in_silence`, an expected failure. It stages a Raft group with no witness.

**Cost.** None.
