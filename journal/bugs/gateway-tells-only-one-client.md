# Of two NFS clients that had lost writes, only the first was told

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** The author of [the first cure for gateways](gateway-confirms-lost-writes.md) (a model) named it as left. A test that opens files as Ganesha does then showed it.

**Cause.** A gateway syncs through one descriptor for all of its clients, and one failed sync used the record of a loss up. Even a client that had lost nothing could use it up.

**Fix.** The mount counts the descriptors that have written to each file. After a loss, a gateway's sync fails while any of those is open and has not had the error itself. It also fails at least once for each of them, in case the gateway has closed them early.

**What is left.** If the gateway has closed the descriptors, a client that commits twice can take another's error. NFSv4 clients commit before they close.

**Test.** `a_gateways_syncs_fail_until_all_clients_that_have_lost_writes_have_closed_the_file`, `a_gateway_that_has_closed_its_clients_descriptors_fails_one_sync_for_each`.
`a_gateways_later_descriptor_reports_what_an_eviction_took_even_after_a_close_has` required that a second sync succeed beside the open writer, which was the bug. It now requires that after the writer's close.

**Cost.** After a loss, no client of that gateway can commit the file until those that had written to it have closed it.
