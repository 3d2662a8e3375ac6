# A running mount took a new pool for unknown

Rank 4. Fixed. A lead of a tester (a model).

**How it showed.** In the simulator, a second after a pool was added, a client refused its name with `EINVAL`. Another wrote a file with that pool's layout into the default pool.

**Cause.** A client's map may be a heartbeat old, which is 5 s. Bytes for a pool that the map lacks go to the default pool.

**Fix.** A client asks for a newer map before it takes a pool for unknown. `shoal setstripe` and `shoal migrate` wait for the mount's next heartbeat.

**Test.** `clients_that_have_not_heard_of_a_new_pool_yet_accept_it_and_write_to_it`. The commands' wait has no test.

**Cost.** Those commands take 6 s to refuse a misspelt pool. A mount whose option names a missing pool waits a second at its first write. If no newer map can be had for a second, the bytes still go to the default pool.
