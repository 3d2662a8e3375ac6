# Of two NFS clients that had lost writes, only the first was told

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** The author of [the first cure for gateways](gateway-confirms-lost-writes.md) (a model) named it as left. A test that opens files as Ganesha does then showed it.

**Cause.** A gateway syncs through one descriptor for all of its clients, and one failed sync used the record of a loss up. Even a client that had lost nothing could use it up.

**The fix of 0.5.** The mount counts the descriptors that have written to each file. After a loss, a gateway's sync fails while any of those is open and has not had the error itself. It also fails at least once for each of them, in case the gateway has closed them early.
If only one other descriptor of the file is open, the sync can only be its client's, and fails once.

**Tried in vain.** Without that last rule, Ganesha still refused new clients' commits after libnfs clients had called `close`, which had failed too.

**What was left.** If the gateway has closed the descriptors, a client that commits twice can take another's error. NFSv4 clients commit before they close.

**Fix.** Release 0.6 counts nothing: [it saves each write of a gateway before it answers](../whom-to-tell.md).

**Test.** `what_a_gateway_has_answered_outlasts_its_mount_with_no_sync`.
