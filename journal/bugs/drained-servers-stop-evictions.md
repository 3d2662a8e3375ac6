# With most metadata servers off, a dead client was never evicted

Rank 3. Breaks P9, P43, P70 and P144. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** Four of seven metadata servers were drained and switched off, or the largest of three racks failed. Every shard worked, but a dead client's lock was still held after 150 s.

**Cause.** The managers' leader takes it for its own fault if it hears under half of the servers. It then evicts no client and calls no server gone, so that state did not end. The count included servers that an operator had taken out, and knew nothing of racks.

**Fix.** A server that is down does not count if it is drained or in maintenance. It is also enough to hear most failure domains, each by half of its servers. The roll call that tells whether the managers have gone back keeps the old, stricter count.

**Test.** `a_dead_client_is_evicted_though_most_servers_are_drained_or_resting` and `a_dead_client_is_evicted_and_servers_are_replaced_though_the_largest_rack_is_lost`. Both failed without the fix.

**Cost.** The largest rack is now treated like any other: its clients are evicted after a cut of 30 s, and its servers are replaced after 60 s.
