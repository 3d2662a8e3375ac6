# A change of a removed directory showed on one node alone

Rank 2 (model-labelled). Broke P24. Fixed.

**How it showed.** It was a stated cost of [tombstones](removed-directory-forgets.md). An `fchmod` of a removed directory succeeded, and another node that held the directory kept the old mode.

**Cause.** No shard keeps such a change, so the daemon made it in its own copy of the tombstone.

**Fix.** The change is refused with `ENOENT`, and the code that edited tombstones has gone. A call by name must not get that error if another directory has just taken the name. So it is sent to walk its path again.
If the second directory has gone too, the call succeeds, as if it had come just before the removal. A node that holds that second directory does not see the change.

**Test.** `a_directory_that_another_mount_has_removed_keeps_its_times_and_attributes`, and `a_directory_that_keeps_being_replaced_always_has_a_layout` for calls by name.

**Cost.** ext4 allows such a change.
