# Leaders hand over to a metadata server that is cut off

Rank 3. Breaks P64 and P135. Fixed.

**How it showed.** An independent tester of the core (a model) ran five metadata servers with five replicas. It cut meta4 off from the other four and from two managers, and cut the link between meta0 and meta3. A fully connected quorum was left, yet 4 of 10 shards served nothing while the cuts lasted.

**Cause.** meta4 was down in the map, and `Faults` stands down only servers that are up. It stayed caught up by Raft's detours, so leaders took it for a fit successor, in `relief` and `steer`.

**Fix.** When a metadata server places its replicas, it counts the members that are down in the map as stood down. They get no leads, and give up those that they have.

**Test.** `work_goes_on_while_one_of_five_replicas_is_cut_off_and_two_others_cannot_reach_each_other` failed without the fix.

**Cost.** A server that returns while the managers are away gets its leads back only when they return. Until then it wins an election only if the others have failed to elect one of their own.
