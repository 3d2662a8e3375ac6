# Two nodes that moved each other's working directories waited for each other

Rank 2 (model-labelled). Broke P80, P86. Fixed from level 6.

**How it showed.** Two such renames at once took 6.0 s, and held up their nodes' other renames. Recorded runs had renames of 17 to 34 s, and an old `getcwd` with no fault.

**Cause.** Each rename held the kernel's locks that its node needed to follow the other's. [The trace](../move-turns.md#the-trace) has the steps.

**Fix.** Such calls [take turns](../move-turns.md). The alert after a move also gives way to any move of its own node's that has lasted 0.1 s.

**Test.** `getcwd_is_right_at_once_on_two_mounts_that_move_or_remove_each_others_working_directories`, and the story `movers_get_their_turns_in_order_and_a_silent_one_loses_its_place_after_a_lease`.

**Cost.** One or two more queries for each `rmdir` and each `rename` of a directory.
