# An NFS gateway confirmed writes that its mount had lost

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** An independent tester of the connectors (a model) found it. A gateway's mount was paused for 40 s between an NFS write and its commit. The client's `fsync` and `close` succeeded, and the file had 0 of 3,000 bytes.

**Cause.** Ganesha syncs through another descriptor than it wrote through, and a loss concerned no later descriptor.

**Fix.** [A loss stays on record](syncfs-hides-lost-stores.md) until a sync has reported it. A gateway may also close a file where it has nobody to tell. So a descriptor that was opened by a file handle reports even a loss that a `close` has reported.

**What was left.** One failed sync used the record up, so that [a second client was not told](gateway-tells-only-one-client.md).

**Test.** `a_gateways_later_descriptor_reports_what_an_eviction_took_even_after_a_close_has`.

**Cost,** by counting. None without a loss.
