# A removed member was elected by a vote that its giver had forgotten

Rank 2. Breaks P12, P13. Fixed once all metadata servers run release 0.4.

**How it showed.** By reasoning, and then in a staged story. A member has logged its own removal, and has not heard that it is committed. It stands, and gets one vote. That voter loses its disk, rejoins, and commits entries for the old leader.
A second vote then elects the removed member, whose entry of the later term outranks the acknowledged ones.

**Cause.** A replica that rejoins learns its term from the rest of each quorum. But until a quorum is complete, only the candidate knows of a vote, and nobody asks a removed member.
[Expiry](../five-replicas.md#a-word-from-before-the-restart) covered a silent voter, and then a silent learner. This was the third candidate that it missed.

**Fix.** A candidate that needs several votes asks twice (`consensus/tally.rs`). Once it has enough, it takes a new incarnation, and counts only the votes that the same incarnations of the same voters repeat.
So the whole quorum held its votes at one moment, and whoever forgets afterwards hears the term from a witness. That needs no clock, no new message, and no knowledge of who may be a candidate. Votes no longer expire.
A candidate that has logged its own removal needs a majority of the others, since its own vote meets none of their quorums.

A removed member that runs release 0.3 still counts any vote. Two rules of the upgraded members hold it up:

- A voter that knows of the removal gives it no vote, and tells it.
- A replica that rejoins waits for it, or for 8 s, while a witness takes it for a voter.

So during an upgrade the fault takes a removed member on 0.3, and either voters on 0.3 too, or a stall of 8 s in mid-election during which a voter does not learn of the removal.

| also weighed | why not |
|---|---|
| Give each candidate terms of its own, or spend the vote of the next term too | Both prevent two winners, but not the loss. The voter has also forgotten to refuse the *old* leader. |
| A member that has logged its removal never stands | Its log may be the only one that the others can elect. |
| Nobody votes who has logged the removal | The same, if the leaver's log is the longest. |
| Always wait 8 s after a start | Every restart would pay. |

**Test.** The four stories `…does_not_win_by_a_forgotten_vote` in `groups/expiry.rs`, for groups of three to six voters, and the two after them. Without the cure the leaver wins in all four, and acknowledged entries are lost in three. The second asking alone cures all four.
No test runs a real 0.3 server through this fault.

**Cost.** One more round trip, with no sync, in an election among four or more voters. If a voter dies within that round trip, the election is held again. Three voters pay nothing.

**An independent check.** Reading found no fault in the tally, in links that open on demand, in resting leaders or in the resend to a new leader. All 144 tests of Raft groups passed.
Eight real servers with five replicas then lost two at a time, six times in 70 s, by kills and pauses, in a debug build at a load of about 100. On two mounts 24 ranks made 7,481 files and called `stat` 92,537 times.
No answer was wrong, no file was lost, and the slowest `stat` took 1.1 s. Only servers that had been struck were stood down. Not tried: a server of 0.3 in an election of four, and lossy links.
