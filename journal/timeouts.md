# Timeouts in one place

**In force.** [The design](../docs/design/timing.md) has today's roots.

**The problem.** By the customer's count of c160246, there were 184 time constants in 80 files, of which two were derived from others. Comments
related them ("outlasts a silent lock holder"), and nothing checked a comment.

| option | verdict |
|---|---|
| Move all of them into one file | Many only pace a node's own work, such as a sweep. Far from that work they are harder to understand, and they relate to nothing. |
| Compute them from the measured round trip, as QUIC does | Leases and evictions are promises in seconds, and a round trip under load measures our own queues. |
| Make them settings | Then the relations would be checked at each start, on each node, against the other nodes' settings. Nobody has asked for that. |
| **Ten roots, for the spans by which nodes wait for each other** | Chosen: `proto::timeouts`, with the relations as `const` assertions. Raft keeps its own page, as fractions of one root. |

No value changed. So some fractions, such as 13/12, record an old choice and derive nothing; the assertions beside them are what holds them.

**"Was I paused myself?"** was asked in six places, and we set out to give them one clock. Three went with the live-writer rules ([write-locks.md](write-locks.md)). Two
others never needed the answer: they count their own ticks, and a pause of any length is one tick. The new count of a writer's silence does the same. That left the managers' leader as
the only user of such a clock, so it stays where it is.
