# Outside the daemon's container, one loss fails the syncs of all later descriptors

Rank 4. Breaks P35. Fixed. Found by an independent tester of the clients (a model).

**How it showed.** The daemon ran in a PID namespace of its own. An eviction took the writes of an idle program outside, which kept the file open. Five later descriptors each wrote and synced, and all got `EIO`. Only the first should. Their writes were saved.

**Cause.** The daemon cannot see an outsider's system call, so it takes each writable open for [a gateway's](gateway-tells-only-one-client.md). A gateway's syncs fail while a writer is open that has not been told.

**Why release 0.5 left it.** The kernel sends the same request for an open by name and for one by handle. A lookup before it proves nothing, since all outsiders have one thread id, and a gateway looks names up too. To take outsiders for no gateways would let a gateway outside the container confirm lost writes, which is worse.

**Fix.** [A gateway's sync fails only once for a loss](../whom-to-tell.md).

**Test.** `a_loss_fails_the_sync_of_only_one_later_descriptor_also_if_those_are_taken_for_a_gateways` was the expected failure.
