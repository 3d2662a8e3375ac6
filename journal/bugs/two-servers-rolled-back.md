# Two servers that go back with their marks lose recent changes in silence

Rank 1. Breaks P12, P13. Open.

**How it showed.** It is what the cure of [two old disks](two-old-disks.md) left. A model listed it from the documents.

**Cause.** Only the two servers held the changes, and the managers had not yet heard of them. After the rollback, every server is as it would be had the changes never been made.

**Fix.** None was built. No rule among the servers can tell those two histories apart. Having the managers log each change before it is acknowledged would cover a shard's servers, but would stop all changes while the managers are away, against P65.

**Test.** `two_members_that_go_back_unseen_lose_nothing_in_silence`, an expected failure. It stages a Raft group with no witness.

**Cost.** None.
