# `shoal setstripe -p` ignored a cluster's first pool

Rank 4. Breaks P119. Fixed. Found by an independent tester of the clients (a model), as a gap in [an earlier fix](mount-misses-a-new-pool.md).

**How it showed.** Within 5 s of a cluster's first named pool, the command said on another mount that `-p` has no effect, set no pool and exited 0.

**Cause.** The command ignores `-p` in a cluster without pools, so that job scripts for Lustre work. It judged that by the mount's map, which may be a heartbeat old.

**Fix.** A mount asks the managers for their map before it lists the pools. Waiting for a heartbeat instead would have cost each such job script 6 s for each command.

**Test.** `a_client_that_has_not_heard_of_the_first_pool_yet_lists_it` failed while the list came from the session's own map. `without_the_managers_a_client_lists_the_pools_only_if_it_knows_of_a_named_one` covers the refusal. Only the tester's script covers the command itself.

**Cost.** A request to the managers for each list. If they are silent, a mount that knows of a named pool answers from its own map after a second. Any other gives `ETIMEDOUT` after 10 s, so `setstripe -p` then fails in a cluster without pools. Release 0.5 answered from the old map, and could still drop the pool.
