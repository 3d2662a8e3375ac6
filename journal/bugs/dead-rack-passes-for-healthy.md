# After a rack's only metadata server died, `status` was healthy with two racks

Rank 3. Breaks P70, P144. Fixed.

**How it showed.** An independent tester of the replicas (a model) named it beside [the drain that crowds a rack](drain-crowds-shards-into-a-domain.md). The dead server's replicas were rebuilt in another rack, whose loss would then stop every shard.

**Cause.** `status` forgot a server once it was replaced. `shoal init` also took managers that were all in one domain.

**Fix.** The replicas are still rebuilt, since a third copy anywhere is better than none. But `status` names the domain that the shards cannot lose. From level 5 on, the managers remember that there were three domains, even once the dead server is forgotten. `shoal init` refuses crowded managers.

**Test.** `a_dead_domain_is_rebuilt_in_the_others_but_missed_even_when_forgotten`.

**Cost.** One optional field. Such a cluster is not healthy until a third domain has a metadata server again.
