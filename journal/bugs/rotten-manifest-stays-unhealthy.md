# A pack whose manifest has rotted everywhere keeps the cluster unhealthy

Rank 4. Breaks P62, P70. Open. Found by a model that reviewed the repair's code.

**How it shows.** Every fragment of a pack rots, each in its manifest too. `fsck --repair` writes the pack's files off, but `status` goes on saying that servers cannot rebuild a fragment.

**Cause.** A server gives up a rebuild only when the shards say that no file wants the object. Only the manifest tells which shards to ask.

**Not tried.** The repair knows the pack's files, and could tell the servers. That takes a new request, and a record that outlasts their restarts.

**Test.** `a_repair_ends_the_alarm_for_a_pack_whose_manifest_has_rotted_everywhere` is expected to fail.
