# `fsync`, `close` and an unlock did nothing through a descriptor that lay idle across an eviction

Rank 1. Breaks P5, P43, P44. Fixed.

**How it showed.** After an eviction, a second descriptor wrote or locked. `fsync` on the first succeeded and committed nothing, and an
unlock through it ended nothing.

**Cause.** They used the handle's binding to the session that had ended.

**Fix.** Only `file/eviction.rs` can see such a binding. A sync or close commits what the present session has of the file, and an unlock
ends the owner's locks in every session. Losses are counted by the client, so an idle handle is also told of writes that a later eviction
takes.

**Test.** `a_handle_that_lay_idle_across_an_eviction_syncs_and_closes_for_the_others_too`,
`a_handle_that_lay_idle_across_an_eviction_ends_its_owners_locks`, `a_handle_that_lies_idle_is_told_of_writes_that_a_later_eviction_takes`,
and `shoal-check lost-writes`.

**Cost.** A read-only descriptor's first `fsync` after an eviction gives `EIO` if that took writes to its file.
