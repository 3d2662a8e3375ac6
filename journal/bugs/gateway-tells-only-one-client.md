# Of two NFS clients that had lost writes, only the first was told

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** The author of [the first cure for gateways](gateway-confirms-lost-writes.md) (a model) named it as left. A test that opens files as Ganesha does then showed it.

**Cause.** A gateway syncs through one descriptor for all of its clients, and one failed sync used the record of a loss up. Even a client that had lost nothing could use it up.

**Fix.** The mount counts the descriptors that have written to each file. After a loss, a gateway's sync fails while any of those is open and has not had the error itself. It also fails at least once for each of them, in case the gateway has closed them early.
If only one other descriptor of the file is open, the sync can only be its client's, and fails once.

**Tried in vain.** Without that last rule, Ganesha still refused new clients' commits after libnfs clients had called `close`, which had failed too.

**What is left.** If the gateway has closed the descriptors, a client that commits twice can take another's error. NFSv4 clients commit before they close.

**Test.** `a_gateways_syncs_fail_until_all_clients_that_have_lost_writes_have_closed_the_file`, `a_gateway_that_has_closed_its_clients_descriptors_fails_one_sync_for_each`.

**Cost.** After a loss in a file that several clients of a gateway have open, none can commit it until those that had written have closed it, or their NFS leases have ended.
