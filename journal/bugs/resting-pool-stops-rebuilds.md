# While the larger pool was off, a dead server of another pool was not rebuilt

Rank 3. Breaks P62. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A pool of ten servers was in maintenance and switched off. One of another pool's eight died, and still held all its groups after 183 s.

**Cause.** As in [drained-servers-stop-evictions](drained-servers-stop-evictions.md): no server became gone while under half of all object servers were heard, over all pools.

**Fix.** That page's rule, and it is enough that the rule holds within the server's own pool. So an outage of the larger pool needs no announcement either.

**Test.** `a_dead_server_is_rebuilt_while_a_larger_pool_is_off`, with and without maintenance. It failed without the fix. It also checks that the silent pool's servers do not become gone.

**Cost.** None. The tester once saw a relative that this does not cure: a restored backup names six servers of ten that have been removed since, and they do not become gone by themselves.
