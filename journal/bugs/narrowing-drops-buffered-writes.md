# Buffered writes could not be saved once a drain had narrowed the groups

Rank 2. Breaks P11, P146. Fixed before any release had it. Found by an independent tester of the operator's tools (a model).

**How it showed.** A mount had buffered writes when a drain [narrowed](../narrowing.md) the pool's groups, and could not save them afterwards. The tester's script was lost, so the bug was staged again in the simulator.

**Cause.** A buffer is sized by the map of its time. Narrower groups may have no code for so large an object, and the writer waited for servers that would never come.

**Fix.** That of [wide-objects-do-not-spill](wide-objects-do-not-spill.md): the buffer is stored in pieces.

**Test.** `what_was_buffered_for_wide_groups_is_saved_once_a_drain_has_narrowed_them`.

**Cost.** None. A mount of release 0.4 lacks the cure.
