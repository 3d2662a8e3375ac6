# An evicted holder's change can land after a node that took no lock has looked

Rank 3. Breaks P46. Open.

**How it showed.** In the simulator. A holder began a rename on a shard that was down, and was evicted, and its lock passed on. The managers died, and the shard came
back. A third client, which stands for a rank that the new holder has told to go ahead, found the name free. Then the rename landed.

**Cause.** [The barrier](../eviction.md#the-barrier-after-all) is in the requests of the new holder's node alone. The shard's servers have not heard of the eviction, and
neither has the third node. It takes a majority of one shard that is away from the managers from before an eviction until that change arrives.

**Fix.** None has been built. Once the new holder has looked at anything on that shard, nothing lands there for anybody. To have its lock call look at every shard would let one shard
without a leader keep every evicted client's locks, which `a_leaderless_shard_does_not_delay_an_eviction_on_the_others` forbids. To refuse a holder's changes while the managers are away
would break P65. What is left to try: a shard that does not hear the managers takes a holder's change only if a majority of the metadata servers has just shown it their fences.

**Test.** `a_change_that_a_holder_had_begun_does_not_land_after_a_third_client_has_looked` is expected to fail.

**Cost.** None.
