# A pack whose manifest has rotted everywhere keeps the cluster unhealthy

Rank 4. Breaks P62, P70. Fixed. Found by a model that reviewed the repair's code.

**How it shows.** Every fragment of a pack rots, each in its manifest too. `fsck --repair` writes the pack's files off, but `status` goes on saying that servers cannot rebuild a fragment.

**Cause.** A server gives up a rebuild only when the shards say that no file wants the object. Only the manifest tells which shards to ask.

**Fix.** If all holders are up and none has the manifest, the server searches the shards' tables of objects. It gives the rebuild up if every file has left the pack or written it off. That needs no new request or record.

**Test.** `a_repair_ends_the_alarm_for_a_pack_whose_manifest_has_rotted_everywhere`, which was an expected failure.

**Cost.** Each holder of such a pack scans those tables, with rests, until the repair. The pack's fragments are never deleted, since a scan is no proof that the pack is dead.
