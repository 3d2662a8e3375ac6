# A running mount took a new pool for unknown

Rank 4. Fixed. A lead of a tester (a model).

**How it showed.** In the simulator, a second after a pool was added, a client refused its name with `EINVAL`. Another wrote a file with that pool's layout into the default pool.

**Cause.** A client's map may be a heartbeat old, which is 5 s. Bytes for a pool that the map lacks go to the default pool.

**Fix.** A client asks for a newer map before it takes a pool for unknown. A write goes on asking until the managers say that its map is the latest. `shoal setstripe` and `shoal migrate` wait for the mount's next heartbeat.

**Test.** `clients_that_have_not_heard_of_a_new_pool_yet_accept_it_and_write_to_it`, and `a_client_that_can_get_no_map_for_some_seconds_still_writes_to_a_new_pool`, which failed while a write asked for only a second. The commands' wait has no test.

**Cost.** Those commands take 6 s to refuse a misspelt pool. A layout can name a missing pool, through the library or after a vouch for the managers. A session's first write to that pool waits a second, or 30 s while the managers are away, and then uses the default pool. A wait without end would lose those bytes.
