# Mappings missed other nodes' writes beside a descriptor that had lost its lock

Rank 2 (model-labelled). Breaks P34, P44. Fixed.

**How it showed.** It was the stated cost of [an earlier fix](evicted-mapping-gives-sigbus.md), and a developer (a model) staged it. After an eviction, a mapping through a sound read-write descriptor kept its old byte after another node's write had returned.

**Cause.** The daemon took in no change while any read-write descriptor of the file had lost its lock, since a dropped page would kill that holder. But since [twins](../twins.md), changed pages are patched.

**Fix.** The daemon reads a patch through a sound descriptor if there is one, and passes changes over only if there is none.

**Test.** `a_mapping_shows_other_mounts_writes_beside_a_descriptor_that_has_lost_its_lock`, which fails without the fix.

**Cost.** The evicted holder shares those pages, so it loads its successor's bytes too. It already did after any `open` or `stat` on its node. Its stores still fail.
