# A client was called back for its own `rmdir`

Rank 4 (model-labelled). Breaks no promise. Fixed. Found by a full run of the tests.

**How it showed.** `a_client_is_not_called_back_for_its_own_changes` counted one recall. Under load it failed in 4 of 708 runs.

**Cause.** In the two failures that were traced, a shard recalled the client's own locks on the directory. Its `rmdir` goes to the parent's shard, and those locks go back to the directory's shard in another message. If the parent's shard gets there first, they are recalled, which costs a round trip and nothing else.

**Fix.** From level 6 those locks go the way of the change: the client gives them to the parent's shard (`Releases::Onward`), which passes them on ahead of its prepare. That holds for every change that spans shards.
Release 0.5 had only taken the `rmdir` out of the test, and counted it in the simulator, where the race does not arise.

| not built | why |
|---|---|
| The client waits until the locks are back | Every such change would pay the round trip that 4 of 708 paid. |
| The shard spares the changer's own locks | Another thread may have taken one anew, and would answer from it after the removal. |
| A field of the request | A relay compares requests by their bytes. |

**Test.** `a_client_is_not_called_back_for_its_own_changes` has its `rmdir` again, for 24 directories, and waits for no lease. The story `locks_that_go_the_way_of_a_removal_are_not_recalled_for_it` stages both orders.

**Cost.** One message between shards, in place of the client's message to the second shard.
