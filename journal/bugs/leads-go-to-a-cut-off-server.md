# Leaders hand over to a metadata server that is cut off

Rank 3. Breaks P64 and P135. Open. No cure has been tried.

**How it showed.** An independent tester of the core (a model) ran five metadata servers with five replicas. It cut meta4 off from the other four and from two managers, and cut the link between meta0 and meta3. A fully connected quorum was left, yet 4 of 10 shards served nothing while the cuts lasted.

**Cause.** meta4 is down in the map, and `Faults` stands down only servers that are up. It stays caught up by Raft's detours, so leaders take it for a fit successor, in `relief` and `steer`.

**A possible cure.** When a metadata server places its replicas, it could count the members that are down in the map as stood down.

**Test.** None, not even an expected failure.
