# A reader passed over a live writer behind a cut link

Rank 2. Breaks P11, P30. Fixed.

**How it showed.** The developer of [an earlier fix](reader-passes-a-live-writer.md) (a model) noted it. In the simulator, the managers were away, and the link between two metadata servers had been cut for 10 s. A `stat` then gave size 0 for 6 of 24 files that a sound client had written.

**Cause.** A shard excused a writer's silence only for 6.8 s after another server had fallen quiet, in which that server's clients would find another relay. But they have no reason to, if they still reach theirs.

**Fix.** The excuse lasts for as long as the map calls the quiet server up. The managers end it, by standing one end of the link down, or by marking the server down, whose clients then leave.
A first form ended the excuse as soon as the server was heard again, and failed the test. The link's other direction may mend later, so the excuse now lasts 6.8 s more.
An excused writer still collects strikes. Otherwise a dead one would block other writers for as long as the managers and one server were away.

**Test.** `a_reader_misses_nothing_when_a_relay_has_long_been_cut_off_from_a_leader`.

**Cost.** While a leader cannot hear a server that is up, readers of a dead writer's files wait for its eviction, and not for 1.5 s. No message is added.
Without the managers, a live writer behind such a link is evicted once a reader has waited 30 s, as before, and its next call says so.
