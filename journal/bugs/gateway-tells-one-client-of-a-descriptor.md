# Of two NFS clients that have lost writes through one descriptor, only the first is told

Rank 1. Breaks P5, P13. Fixed. Found by a developer (a model) by reading, and then shown in the simulator. No real gateway has shown it.

**How it showed.** Two writes went through one descriptor, and an eviction took them. That descriptor was closed. Of two syncs through a gateway's next descriptor, only the first failed.

**Cause.** [The mount counts a gateway's clients by its descriptors](gateway-tells-only-one-client.md). NFSv4 clients each have their own. By reading, Ganesha shares one among NFSv3 clients, whose commits all fail only until it closes that.

**Why release 0.5 gave up.** The gateway makes the same calls for one client that commits twice as for two that commit once. The first must succeed in the end (P7), and the second must not. Only the gateway can tell them all, by a new write verifier, as at its restart.

**Fix.** That proof assumes that the mount buffers a gateway's writes. [It now saves each before it answers](../whom-to-tell.md).

**Test.** `what_a_gateway_has_answered_outlasts_its_mount_with_no_sync` and `a_gateway_that_is_mounted_with_sync_saves_each_write_to_a_file_that_it_has_created`.
