# Five replicas lost acknowledged entries if a leader's clock stopped

Rank 1. Breaks P12, P13. Fixed.

**How it showed.** A model listed it from [the design](../five-replicas.md). A story then froze a leader and its clock for 10 s while a follower lost its disk. The leader woke and acknowledged entries, of which the next leader lacked six.

**Cause.** The leader counted the follower's old acknowledgment with a new one from that follower's witness. Only an expiry on the leader's clock ruled that out.

**Fix.** A replica that rejoins beside a silent member, and hears no leader of the latest term, first has its witnesses leave that term. It uses only their later answers, and they acknowledge nothing more to the old leader. The word is Raft's refusal of a pre-vote, so no format changes. The expiry stays for members of release 0.4.

**Test.** `nor_does_a_leader_whose_clock_has_stood_still_meanwhile`. The rival in `vote_twice` can no longer win the contested term, so those two stories now require that the candidate does not win it. Both fail if votes are counted without being confirmed.

**Cost.** One more round of questions after the 8 s, and an election if a live leader is cut off from that replica alone.
