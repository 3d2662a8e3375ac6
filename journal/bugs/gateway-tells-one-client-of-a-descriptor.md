# Of two NFS clients that have lost writes through one descriptor, only the first is told

Rank 1. Breaks P5, P13. Open. Found by a developer (a model) by reading, and then shown in the simulator. No real gateway has shown it.

**How it showed.** Two writes went through one descriptor, and an eviction took them. That descriptor was closed. Of two syncs through a gateway's next descriptor, only the first failed.

**Cause.** [The mount counts a gateway's clients by its descriptors](gateway-tells-only-one-client.md). NFSv4 clients each have their own. By reading, Ganesha shares one among NFSv3 clients, whose commits all fail only until it closes that.

**Why no cure exists in the mount.** The gateway makes the same calls for one client that commits twice as for two that commit once. The first must succeed in the end (P7), and the second must not. Only the gateway can tell them all, by a new write verifier, as at its restart.

**Not done.** A sync fails only once if just one other descriptor is open. To drop that rule would cure nothing once the descriptor is closed, and would bring back the refusals that libnfs clients met.

**Test.** `a_gateway_tells_both_clients_whose_writes_it_has_lost_through_one_descriptor` is an expected failure.
